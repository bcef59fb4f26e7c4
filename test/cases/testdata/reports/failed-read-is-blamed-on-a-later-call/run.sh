#!/bin/bash
# Bug: The title of a finding after a failed read names a later `mkdir` with an ordinary EEXIST
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.write(io.create("/model"), 0, "model")
def run(io, rank):
    io.mkdir("/output")
    io.fsync_dir("/")
    io.mark("created")
    error = io.attempt(io.read_file, "/model")
    if REPEATS_MKDIR and io.exists("/output"):
        io.attempt(io.mkdir, "/output")  # EEXIST
    if error and HAS_NEW_BUG:
        io.create("/model")
def check(io):
    if io.reached("created") and not io.exists("/output"):
        fail("no output directory")
    io.expect("/model", 0, "model")
END
# check_script REPEATS_MKDIR HAS_NEW_BUG FLAGS...
check_script() {
	sed "s/REPEATS_MKDIR/$1/; s/HAS_NEW_BUG/$2/" template.star >job.star
	crashcut check --quiet job.star --faults io-error --skip-fix-tests "${@:3}" >report.txt 2>&1
}
check_script True False || finish_test 2 "CONTROL failed"
check_script True True --witness-directory witnesses
[ $? = 1 ] || finish_test 2 "SETUP: no finding"
grep 'if mkdir fails' report.txt && finish_test 1 "BUG: the finding names mkdir"
grep -q 'if read_file fails' report.txt || finish_test 1 "BUG: the finding does not name read_file"
crashcut accept witnesses/*.witness --reason test >risks.txt && check_script True True --accepted-risks risks.txt ||
	finish_test 1 "BUG: the finding cannot be accepted"
sed -i 's|/model|/other|' risks.txt
check_script True True --accepted-risks risks.txt && finish_test 1 "BUG: the rule for another path accepts the finding"
exit 0
