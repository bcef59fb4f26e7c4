#!/bin/bash
# Bug: A missing wait is `PASSED` if a thread pool or the Go scheduler has put both calls on one thread
# requires: python3
# Two unordered jobs of a thread pool must not pass because one worker has run both in the first run.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
python=$(python3 -c 'import sys; print(sys.executable)')
# check_program MODE
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		"$python" "$input_directory/pool.py" "$1" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program wait || finish_test 2 "CONTROL: the program with future.result() does not pass"
check_program main-prints
[ $? = 1 ] || finish_test 2 "CONTROL: the program whose main thread prints does not fail"
check_program pool-prints
[ $? = 1 ] && finish_test 0 "OK: the missing wait is found"
finish_test 1 "BUG: the program without future.result() gets: $(head -1 check.log)"
