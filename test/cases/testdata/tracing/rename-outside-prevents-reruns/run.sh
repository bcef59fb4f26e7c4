#!/bin/bash
# Bug: A rename between two untraced directories fails with `EXDEV` in reruns, so a missing wait passes
# requires: python3
# A rename between two untraced directories of one file system must not prevent the reruns.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
python=$(python3 -c 'import sys; print(sys.executable)')
# check_program DESTINATION_PATH
check_program() {
	rm -rf data queue done job.trace && mkdir data queue done && printf old >data/f && : >queue/request
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		"$python" "$input_directory/program.py" "$1" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	grep -E '^[A-Z]+ job|cannot be repeated' check.log
	return $status
}
check_program queue/request.done
[ $? = 1 ] || finish_test 2 "CONTROL: the program with a rename in one directory does not fail"
check_program done/request
[ $? = 1 ] && finish_test 0 "OK: the missing join is found"
finish_test 1 "BUG: the program without join gets: $(head -1 check.log)"
