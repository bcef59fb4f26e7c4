#!/bin/bash
# Bug: With `--sandbox-read /tmp`, no checker program starts
# A checker must run with --sandbox-read /tmp.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
mkdir data && printf old >data/f && printf new >new
timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
	sh -c 'cp new data/f; sync data/f; echo saved' >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
timeout 300 crashcut check -j 2 --sandbox-read "$PWD" job.trace >check.log 2>&1 || finish_test 2 "CONTROL: the job does not pass with a readable work directory"
timeout 300 crashcut check -j 2 --sandbox-read /tmp job.trace >check.log 2>&1 && finish_test 0 "OK: $(head -1 check.log)"
finish_test 1 "BUG: $(head -2 check.log | tr -s ' \n' ' ' | cut -c1-150)"
