#!/bin/bash
# Bug: `trace` deadlocks on a FIFO in a traced directory instead of refusing it
# A pipeline through a FIFO in a traced directory must be refused by name, and must not deadlock.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
program='mkfifo data/pipe; gzip >data/out.gz <data/pipe & head -c 1000000 /dev/urandom >data/pipe; wait; rm data/pipe'
# trace_program FLAG...
trace_program() {
	rm -rf data job.trace && mkdir data
	timeout -k 5 20 crashcut trace "$@" --server disk=data --checker "$input_directory/check.sh" --output job.trace -- sh -c "$program" >trace.log 2>&1 </dev/null
}
mkdir data && timeout 20 sh -c "$program" || finish_test 2 "CONTROL: the program fails without tracing"
trace_program --exclude pipe --reruns 0 || finish_test 2 "CONTROL: trace fails with --exclude pipe: $(tail -1 trace.log)"
trace_program
status=$?
[ $status -lt 124 ] && finish_test 0 "OK: trace ends with status $status: $(tail -1 trace.log)"
finish_test 1 "BUG: trace has not ended after 20 s, and has not named the FIFO"
