#!/bin/bash
# Bug: `verify` takes minutes if `check` computes its expected data
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >old.star <<'X'
ranks = 4
STEPS = 40
def setup(io):
    io.mkdir("/out")
def make_table(step):
    return ",".join([str(step * i % 97) for i in range(1000)])
def run(io, rank):
    for step in range(STEPS):
        path = "/out/t.%d.%d" % (rank, step)
        file = io.create(path)
        io.write(file, 0, make_table(step))
        io.close(file)
def check(io):
    for rank in range(ranks):
        for step in range(STEPS):
            path = "/out/t.%d.%d" % (rank, step)
            if io.exists(path):
                io.expect(path, 0, make_table(step))
X
sed 's|io.create(path)|io.create(path + ".tmp")|; s|io.close(file)|io.fsync(file); io.close(file); io.rename(path + ".tmp", path)|' old.star >renamed.star
crashcut check -q -j 2 --skip-fix-tests old.star --witness-directory witnesses >/dev/null 2>&1
[ $? = 1 ] || exit 2
# The limit is CPU time per process: ten times that of the whole check of the corrected script.
TIMEFORMAT='%U %S'
{ time crashcut check -q -j 2 renamed.star >/dev/null 2>&1; } 2>time.txt; report_status control "check of the corrected script" $? 0
cpu_limit=$(awk '{ printf "%d", 10 * ($1 + $2) + 1 }' time.txt)
(ulimit -t "$cpu_limit"; crashcut verify -q --allow-absent witnesses/*.witness --workload renamed.star >/dev/null 2>&1)
report_status trigger "verify within $cpu_limit CPU seconds" $? 0
exit $result
