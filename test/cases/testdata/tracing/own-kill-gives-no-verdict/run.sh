#!/bin/bash
# Bug: A checker that bounds its recovery with `timeout -s KILL` gives no verdict
# A checker that ends its own hanging recovery with SIGKILL must fail the state.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# exclusive
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
printf new >new
# check_program CHECKER
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c 'cp new data/f; echo saved' >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
sed 's/-s KILL/-s TERM/' "$input_directory/check.sh" >terminating.sh && chmod +x terminating.sh
check_program terminating.sh
[ $? = 1 ] || finish_test 2 "CONTROL: the checker with SIGTERM gives no finding"
check_program "$input_directory/check.sh"
[ $? = 1 ] && finish_test 0 "OK: the checker's own SIGKILL gives a finding"
finish_test 1 "BUG: $(head -2 check.log | tr -s ' \n' ' ')"
