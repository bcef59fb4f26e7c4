#!/bin/bash
# An assertion that moves to the else branch of a print makes another check, so its finding is not fixed.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >original.star <<'END'
VERIFIES = True
def run(io, rank):
    file = io.create("/state")
    io.write(file, 0, "data")
    io.fsync_dir("/")
    io.mark("saved")
def check(io):
    if not io.reached("saved"):
        return
    if VERIFIES:
        io.expect("/state", 0, "data")
END
cp original.star job.star
crashcut check --quiet --json job.star >baseline.json
[ $? = 1 ] || exit 2
# compare_job STATEMENT moves the assertion to an else branch, and adds a close that fixes nothing.
compare_job() {
	sed "s/^    if VERIFIES:/&\n        $1\n    else:/; s/^    io.fsync_dir/    io.close(file)\n&/" original.star >job.star
	crashcut check --quiet --baseline baseline.json job.star >report.txt || exit 2
}
compare_job pass # Control.
grep 'application, absent' report.txt || exit 2
compare_job 'print("skipped")'
! grep 'application, fixed' report.txt
