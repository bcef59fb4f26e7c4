#!/bin/bash
# Bug: `trace` never ends for a program that is built with `-fsanitize=address`
# requires: cc
# A program that is built with -fsanitize=address must be traced or refused, and must not hang.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
cc -fsanitize=address -o program "$input_directory/program.c" || finish_test 2 "SETUP: cc has no AddressSanitizer"
unset ASAN_OPTIONS LSAN_OPTIONS
trace_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout -k 5 20 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- ./program >trace.log 2>&1 </dev/null
}
mkdir data && printf old >data/f && timeout 20 ./program >/dev/null || finish_test 2 "CONTROL: the program fails without tracing"
LSAN_OPTIONS=detect_leaks=0 trace_program || finish_test 2 "CONTROL: trace fails with detect_leaks=0: $(tail -1 trace.log)"
trace_program
status=$?
[ $status -lt 124 ] && finish_test 0 "OK: trace ends with status $status: $(tail -1 trace.log)"
finish_test 1 "BUG: trace has not ended after 20 s"
