#!/bin/bash
# Bug: While the parent of a traced directory has another name, all calls in it are dropped: a broken program is `PASSED`, a correct one `FAILED`
# Calls that a program makes while it has renamed the parent of a traced directory must be recorded or refused.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
printf new >new
# check_program COMMAND: returns 3 if trace refuses the program.
check_program() {
	rm -rf run job.trace && mkdir -p run/data && printf old >run/data/f
	timeout 300 crashcut trace --server disk=run/data --checker "$input_directory/check.sh" --output job.trace -- sh -c "$1" >check.log 2>&1 </dev/null || return 3
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
replace_file='cp new run/data/tmp; sync run/data/tmp; mv run/data/tmp run/data/f'
check_program "cp new run/data/f; $replace_file"
[ $? = 1 ] || finish_test 2 "CONTROL: the broken program without the renames does not fail"
check_program "$replace_file; sync run/data; echo saved" || finish_test 2 "CONTROL: the correct program without the renames does not pass"
check_program "mv run run.claimed; cp new run.claimed/data/f; mv run.claimed run; $replace_file"
broken_status=$?
check_program "$replace_file; mv run run.claimed; sync run.claimed/data; mv run.claimed run; echo saved"
correct_status=$?
[ $broken_status != 0 ] && [ $correct_status != 1 ] && finish_test 0 "OK: neither program gets a wrong verdict"
finish_test 1 "BUG: the broken program has status $broken_status, and the correct one status $correct_status"
