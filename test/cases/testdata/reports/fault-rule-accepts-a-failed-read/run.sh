#!/bin/bash
# Bug: The rule `mkdir /output does not fail` accepts a new bug in the handling of a failed read
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.write(io.create("/model"), 0, "model")
def run(io, rank):
    io.attempt(io.mkdir, "/output")  # The accepted risk: the error is ignored.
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
check_script True False --witness-directory witnesses
[ $? = 1 ] && crashcut accept witnesses/*.witness --reason test >risks.txt && cat risks.txt || finish_test 2 "SETUP: no rule"
check_script False True --accepted-risks risks.txt
[ $? = 1 ] || finish_test 2 "CONTROL failed"
check_script True True --accepted-risks risks.txt || exit 0
grep -E '^ACCEPTED|application|Fault|Damage' report.txt
finish_test 1 "BUG: the loss of /model is accepted"
