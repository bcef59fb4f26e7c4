#!/bin/bash
# Bug: A read of the standard input counts as a wait for a child: a missing `wait` is `PASSED`
# A parent that reads its next command from a pipe, and never waits for its child's sync, must not pass.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
# check_program WAIT_COMMAND: the standard input is a pipe whose line arrives after 1 s.
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f && printf new >new
	(sleep 1; echo next) | timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		sh -c "(cp new data/f; sync data/f) & $1; echo saved" >trace.log 2>&1 || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program 'read line; wait' || finish_test 2 "CONTROL: the program with wait does not pass"
check_program 'sleep 1'
[ $? = 1 ] || finish_test 2 "CONTROL: the program with sleep in place of read does not fail"
check_program 'read line'
[ $? = 1 ] && finish_test 0 "OK: the missing wait is found"
finish_test 1 "BUG: the program without wait gets: $(head -1 check.log)"
