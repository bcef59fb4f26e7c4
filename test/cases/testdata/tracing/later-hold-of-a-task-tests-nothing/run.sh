#!/bin/bash
# Bug: After one hold has let the other tasks finish, the task's later holds test nothing, but count as held
# A backup that can run between another process's truncate and write must fail; both calls are reported as held.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
# check_program WRITER_COMMAND WAIT_COMMAND
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		sh -c "($1) & sleep 0.3; $2; cat data/f >data/backup; sync data/backup; echo saved; wait" >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program 'printf new >data/f' wait || finish_test 2 "CONTROL: the program with wait does not pass"
check_program '{ sleep 1; printf new; } >data/f' :
[ $? = 5 ] && grep -q 'rejects the files .* without a crash' check.log ||
	finish_test 2 "CONTROL: the program whose write is delayed by hand does not fail"
check_program 'printf new >data/f' :
[ $? = 1 ] && finish_test 0 "OK: the missing wait is found"
finish_test 1 "BUG: the program without wait gets: $(head -1 check.log)"
