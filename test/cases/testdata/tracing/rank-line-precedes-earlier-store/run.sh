#!/bin/bash
# Bug: Under MPI, a store to a mapping is recorded after the line that the rank prints later
# requires: mpiexec cc
# A store to a shared mapping must precede the next printed line of an MPI rank, as it does for any other process.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v mpiexec >/dev/null && command -v python3 >/dev/null || finish_test 2 "SETUP: needs mpiexec and python3"
# check_program LAUNCHER...
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		"$@" python3 "$input_directory/program.py" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program
[ $? = 1 ] || finish_test 2 "CONTROL: the program without mpiexec does not fail"
check_program mpiexec -n 1
[ $? = 1 ] && finish_test 0 "OK: the store precedes the line of the rank"
finish_test 1 "BUG: under mpiexec the program gets: $(head -1 check.log)"
