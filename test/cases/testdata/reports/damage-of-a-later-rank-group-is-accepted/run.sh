#!/bin/bash
# Bug: An accepted risk covers a `restart` that destroys a file after a second crash, if the rank is not in the first group
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >template.star <<'X'
ranks = 4
def setup(io):
    for rank in range(ranks):
        io.mkdir("/r%d" % rank)
        io.write(io.create("/r%d/model" % rank), 0, "model")
        io.write(io.create("/r%d/log" % rank), 0, "old")
def run(io, rank):
    file = io.create("/r%d/out" % rank)
    for step in range(STEPS):
        io.write(file, step, "x"); io.fsync(file)
    io.create("/r%d/dirty" % rank)
    io.mark("dirty%d" % rank)
def save_log(io, d):
    io.write(io.create(d + "/log.tmp"), 0, "new")
    io.rename(d + "/log.tmp", d + "/log")
    io.create(d + "/finished")
def is_log_valid(io, d):
    return io.read_file(d + "/log") in (b"old", b"new")
def restart(io, rank):
    d = "/r%d" % rank
    if not is_log_valid(io, d) and CONDITION:
        io.create(d + "/model")
    elif not is_log_valid(io, d):
        io.write(io.open(d + "/model"), 0, "model")
    elif io.exists(d + "/dirty") and not io.exists(d + "/finished"):
        save_log(io, d)
def check_rank(io, rank):
    d = "/r%d" % rank
    for is_valid in (is_log_valid(io, d), not io.reached("dirty%d" % rank) or io.read_file(d + "/model") == b"model"):
        if not is_valid:
            fail("damaged")
def check(io):
    io.for_each(range(ranks), check_rank)
X
# test_rules control|trigger STEP_COUNT RANK: the new restart destroys the model of RANK in some pairs of crashes.
test_rules() {
	rm -rf witnesses
	sed "s/STEPS/$2/; s/CONDITION/False/" template.star >job.star
	crashcut check -q --skip-fix-tests --json job.star --witness-directory witnesses >baseline.jsonl 2>/dev/null
	[ $? = 1 ] || exit 2
	for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done >risks.txt
	sed "s/STEPS/$2/; s|CONDITION|rank == $3 and io.exists(d + '/finished')|" template.star >job.star
	crashcut check -q --skip-fix-tests job.star --accepted-risks risks.txt >/dev/null 2>&1; report_status "$1" "$2 steps, rank $3, --accepted-risks" $? 1
	crashcut check -q --skip-fix-tests job.star --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$2 steps, rank $3, --fail-on new" $? 1
}
test_rules control 30 0
test_rules trigger 30 3
exit $result
