#!/bin/bash
# Bug: Go's `io.Copy` from a socket to a file fails under `trace`, and leaves the user's file empty
# A Go program that calls io.Copy from a socket to a traced file must be traced, and must leave the same file as without tracing.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
cp "$input_directory/main.go" . && go build -o program main.go || finish_test 2 "SETUP: go build failed"
# trace_program MODE
trace_program() {
	rm -rf data job.trace socket && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- ./program "$1" >trace.log 2>&1 </dev/null
}
mkdir data && ./program direct >/dev/null && [ "$(cat data/f)" = new ] || finish_test 2 "CONTROL: the program fails without tracing"
trace_program wrapped && timeout 300 crashcut check -j 2 job.trace >/dev/null 2>&1 || finish_test 2 "CONTROL: the copy with read and write does not pass"
trace_program direct && [ "$(cat data/f)" = new ] && finish_test 0 "OK: io.Copy from a socket is traced"
finish_test 1 "BUG: data/f has $(wc -c <data/f) bytes after: $(head -1 trace.log)"
