#!/bin/bash
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
cat >log.star <<'SCRIPT'
def setup(io):
    io.create("/log")

def run(io, rank):
    file = io.open("/log")
    io.write(file, 0, "a" * 5000)

def restart(io):
    file = io.open("/log")
    if not io.holds("/log", 0, "a" * 5000):
        io.write(file, 0, "a" * 5000)
    io.fsync(file)
    io.write(file, 5000, "b" * 5000)
    io.fsync(file)
    if not io.holds("/log", 0, "a" * 5000) or not io.holds("/log", 5000, "b" * 5000):
        fail("the log is damaged")

def check(io):
    pass
SCRIPT
crashcut check log.star -j 2 --quiet >control.txt 2>&1 || exit_with_summary 2 "SETUP: log.star does not pass with the default run budget"
for run_budget in 1 2 3 4 8; do
	crashcut check log.star -j 2 --quiet --run-budget "$run_budget" >report.txt 2>&1
	case $? in
	0 | 3) ;;
	1 | 5) cat report.txt; exit_with_summary 1 "BUG: a correct script is neither PASSED nor UNKNOWN with --run-budget $run_budget" ;;
	*) cat report.txt; exit_with_summary 2 "SETUP: unexpected exit status with --run-budget $run_budget" ;;
	esac
done
exit_with_summary 0 "OK: each run budget gives PASSED or UNKNOWN"
