#!/bin/bash
# Bug: Three ordinary idioms are refused although the manual does not list them
# requires: python3
# Ordinary calls that the manual lists as modelled, and not as refused, must be traced, and the others refused with their cause.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
# trace_program PYTHON_CODE
trace_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- python3 -c "import os, shutil; $1" >trace.log 2>&1 </dev/null
}
trace_program 'os.link("data/f", "data/g")' || finish_test 2 "CONTROL: a plain link is refused"
trace_program 'os.mknod("data/lock")' || finish_test 1 "BUG: $(tail -1 trace.log)"
# require_refusal CODE MESSAGE MANUAL_TEXT
require_refusal() {
	! trace_program "$1" && grep -qF "$2" trace.log || finish_test 1 "BUG: $1 gives: $(tail -1 trace.log)"
	tr '\n' ' ' <"$SOURCE_DIRECTORY/docs/programs.md" | grep -q "These are refused by name:[^.]*$3" || finish_test 1 "BUG: the manual does not list $3"
}
require_refusal 'd = os.open("data", os.O_TMPFILE | os.O_WRONLY); os.write(d, b"new"); os.fsync(d); os.link(f"/proc/self/fd/{d}", "data/g", src_dir_fd=d)' \
	'naming a file from O_TMPFILE is not modelled' O_TMPFILE
require_refusal 'shutil.rmtree("data"); os.mkdir("data")' 'is or contains a traced directory' 'removing or renaming a traced directory'
finish_test 0 "OK: mknod is traced, and the other two calls are refused as documented"
