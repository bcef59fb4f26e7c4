#!/bin/bash
# Bug: `MPI_Barrier` hides a missing join of a rank's I/O thread
# requires: mpiexec cc
# An MPI rank that does not join its saving thread before MPI_Barrier must fail.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
PATH=$(dirname "$(command -v mpiexec)"):$PATH # Its Python has mpi4py.
command -v mpiexec >/dev/null && command -v cc >/dev/null && python3 -c 'import mpi4py' || finish_test 2 "SETUP: needs mpiexec, cc and mpi4py"
# check_program COLLECTIVE JOIN_MODE
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		mpiexec -n 2 python3 "$input_directory/model.py" "$1" "$2" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program barrier join || finish_test 2 "CONTROL: the program with join does not pass"
check_program allreduce no-join
[ $? = 1 ] || finish_test 2 "CONTROL: the program with allreduce in place of the barrier does not fail"
check_program barrier no-join
[ $? = 1 ] && finish_test 0 "OK: the missing join is found"
finish_test 1 "BUG: the program without join gets: $(head -1 check.log)"
