#!/bin/bash
# Bug: A line of a second `mpiexec` counts as printed during the first, so a correct job script is `FAILED`
# requires: mpiexec cc
# A line of the second mpiexec must not count as printed by a rank of the first, whose output went to a file.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v mpiexec >/dev/null || finish_test 2 "SETUP: mpiexec is not on PATH"
cp "$input_directory/model.sh" .
# check_program FIRST_LAUNCHER
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		sh -c "$1 ./model.sh mid >spin-up.log; mpiexec -n 1 ./model.sh new" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program '' || finish_test 2 "CONTROL: the program whose first run has no launcher does not pass"
check_program 'mpiexec -n 1' && finish_test 0 "OK: the line belongs to the second run"
finish_test 1 "BUG: the correct program gets: $(head -1 check.log)"
