#!/bin/bash
# Bug: A correct script of 105 calls that 76ef93c passes is `UNKNOWN`, because rewrites of an unrelated file use the budget of the test of guarantees
# Exit status: 1 while the bug shows, 0 if the script passes, 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
# check_script checks a script that rewrites /scratch $1 times, and returns the exit status of crashcut.
check_script() {
	cat >header.star <<SCRIPT
def setup(io):
    io.write(io.create("/header"), 0, "0" * 64)

def run(io, rank):
    scratch = io.create("/scratch")
    for step in range($1):
        io.write(scratch, 0, io.pattern(str(step), 100000))
        io.truncate(scratch, step * 7919 % 100000)
    header = io.open("/header")
    io.write(header, 8, "result")
    io.write(header, 0, "1")
    io.fsync(header)

def check(io):
    if io.holds("/header", 0, "1"):
        io.expect("/header", 8, "result")
SCRIPT
	crashcut check -j 2 --quiet header.star >report.txt 2>&1
}
check_script 5 || { cat report.txt; exit_with_summary 2 "SETUP: the control with 5 steps does not pass"; }
check_script 50
case $? in
0) exit_with_summary 0 "OK: the script with 50 steps passes" ;;
3) cat report.txt; exit_with_summary 1 "BUG: the script with 50 steps is UNKNOWN, expected PASSED" ;;
*) cat report.txt; exit_with_summary 2 "SETUP: the script with 50 steps is neither PASSED nor UNKNOWN" ;;
esac
