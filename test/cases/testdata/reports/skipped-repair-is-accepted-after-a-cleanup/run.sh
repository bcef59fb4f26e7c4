#!/bin/bash
# Bug: an accepted risk covers a skipped repair if restart also cleans up the damaged file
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
def setup(io):
    io.write(io.create("/model"), 0, "model")
    io.write(io.create("/log"), 0, "11")
def run(io, rank):
    io.write(io.create("/log.tmp"), 0, "22")
    io.rename("/log.tmp", "/log")
    io.rename("/model", "/model.old")
    io.fsync_dir("/")
    io.rename("/model.old", "/model")
def restart(io):
    #BEFORE
    if EARLY and io.read_file("/log") not in (b"11", b"22"):
        return
    if not io.exists("/model"):
        io.rename("/model.old", "/model")
def check(io):
    json.decode(str(io.read_file("/log")))
    if not io.exists("/model"):
        fail("no model")
X
# test_gate control|trigger DESCRIPTION SED_SCRIPT
test_gate() {
	rm -rf witnesses; sed "$3; s/EARLY/False/" template.star >job.star
	crashcut check -q --skip-fix-tests --json job.star --witness-directory witnesses >baseline.jsonl 2>/dev/null
	for witness in witnesses/*; do crashcut accept "$witness" --reason accepted; done | tee risks.txt
	crashcut check -q --skip-fix-tests job.star --accepted-risks risks.txt >/dev/null 2>&1; report_status control "$2, unchanged" $? 0
	sed "$3; s/EARLY/True/" template.star >job.star
	crashcut check -q --skip-fix-tests job.star --accepted-risks risks.txt >/dev/null 2>&1; report_status "$1" "$2, --accepted-risks" $? 1
	crashcut check -q --skip-fix-tests job.star --baseline baseline.jsonl --fail-on new >/dev/null 2>&1; report_status "$1" "$2, --fail-on new" $? 1
}
test_gate control "only the repair" 's/#BEFORE//'
test_gate trigger "restart first truncates the log" 's|#BEFORE|io.truncate(io.open("/log"), min(2, io.size("/log")))|'
exit $result
