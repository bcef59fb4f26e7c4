#!/bin/bash
# Bug: A Python module that the crash has lost or emptied is reported as missing software, not as a finding
# requires: python3
# A checker that imports a module from the image must fail a state in which the crash has lost that module.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
# check_program CHECKER COMMAND
check_program() {
	rm -rf data job.trace && mkdir data
	timeout 300 crashcut trace --server disk=data --checker "$1" --output job.trace -- sh -c "$2" >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
broken_program='echo step=1 >data/settings.py; echo saved'
check_program "$input_directory/check.py" 'echo step=1 >data/settings.py; sync data/settings.py; echo saved' ||
	finish_test 2 "CONTROL: the program with the sync does not pass"
sed 's|from settings import step|exec(open(sys.path[0] + "/settings.py").read()); step|' "$input_directory/check.py" >executing.py && chmod +x executing.py
check_program executing.py "$broken_program"
[ $? = 1 ] || finish_test 2 "CONTROL: the checker with exec in place of import does not fail"
check_program "$input_directory/check.py" "$broken_program"
[ $? = 1 ] && finish_test 0 "OK: the lost module is a finding"
finish_test 1 "BUG: the program without the sync gets: $(head -2 check.log | tr -s ' \n' ' ' | cut -c1-130)"
