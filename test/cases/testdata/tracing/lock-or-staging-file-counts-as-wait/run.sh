#!/bin/bash
# Bug: A missing wait passes if the one delay that shows it precedes the task's first traced call
# A missing wait must be found if the unawaited task only takes a lock first, or only writes an untraced staging file.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v flock >/dev/null || finish_test 2 "SETUP: flock is not on PATH"
# check_program COMMAND
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f && printf new >new && : >staged
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- sh -c "$1" >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
# Each format has a delay of the background process, and a wait command.
staging_format='(%s; cp new staged) & sleep 0.3; %s; cp staged data/f; sync data/f; echo saved; wait'
lock_format='(%s; flock lock sh -c "cp new data/f; sync data/f") & sleep 0.3; %s; flock lock echo saved; wait'
passed_count=0
for format in "$staging_format" "$lock_format"; do
	check_program "$(printf "$format" : wait)" || finish_test 2 "CONTROL: the program with wait does not pass"
	check_program "$(printf "$format" 'sleep 1' :)"
	# The delayed staging file is wrong even without a crash.
	[ $? = 1 ] || { [ "$format" = "$staging_format" ] && grep -q 'rejects the files .* without a crash' check.log; } ||
		finish_test 2 "CONTROL: the program whose background process is delayed by hand does not fail"
	check_program "$(printf "$format" : :)" && passed_count=$((passed_count + 1))
done
[ $passed_count = 0 ] && finish_test 0 "OK: both missing waits are found"
finish_test 1 "BUG: $passed_count of 2 programs without wait pass"
