#!/bin/bash
# Bug: A correct program is `FAILED` if an input is a process substitution, `<(...)`
# A correct program whose inputs are process substitutions must not fail in a rerun that lacks those inputs.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
printf first >first && printf second >second
# check_program FIRST_INPUT SECOND_INPUT
check_program() {
	rm -rf data job.trace && mkdir data
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		"$input_directory/compress.sh" "$1" "$2" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program first second || finish_test 2 "CONTROL: the program does not pass with regular files as inputs"
check_program <(cat first) <(cat second)
[ $? = 1 ] && finish_test 1 "BUG: with process substitutions the correct program gets: $(head -1 check.log)"
finish_test 0 "OK: no rerun without the inputs is judged"
