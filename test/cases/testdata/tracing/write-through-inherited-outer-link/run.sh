#!/bin/bash
# Bug: Known: a write through an inherited descriptor of an outside hard link is `PASSED`
# requires: python3
# A write through an inherited descriptor of a hard link outside the traced directory must be refused or found.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
# check_program INHERITED_PATH: returns 3 if trace refuses the program.
check_program() {
	rm -rf data outside job.trace && mkdir data && printf old >data/f && ln data/f outside
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- python3 -c 'import os
os.pwrite(7, b"bad", 0); os.fsync(7)
descriptor = os.open("data/f", os.O_WRONLY); os.write(descriptor, b"new"); os.fsync(descriptor)' 7<>"$1" >check.log 2>&1 </dev/null || return 3
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
}
check_program data/f
[ $? = 1 ] || finish_test 2 "CONTROL: the write through the traced name does not fail"
check_program outside && finish_test 1 "BUG: $(head -1 check.log)"
finish_test 0 "OK: $(head -1 check.log)"
