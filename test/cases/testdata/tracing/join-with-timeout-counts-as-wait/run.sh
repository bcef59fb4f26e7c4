#!/bin/bash
# Bug: Known: a wait with a timeout counts as a real wait
# requires: python3
# A program that joins its saving thread with a timeout, and then reports success regardless, must fail.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
python=$(python3 -c 'import sys; print(sys.executable)')
# check_program FLAG...
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace "$@" --server disk=data --checker "$input_directory/check.sh" --output job.trace -- "$python" -c 'import os, threading
def save_state():
    descriptor = os.open("data/f", os.O_WRONLY); os.write(descriptor, b"new"); os.fsync(descriptor)
thread = threading.Thread(target=save_state); thread.start(); thread.join(2); print("saved", flush=True)' >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
}
check_program --hold-time 3s
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with --hold-time 3s"
check_program && finish_test 1 "BUG: $(head -1 check.log)"
finish_test 0 "OK: $(head -1 check.log)"
