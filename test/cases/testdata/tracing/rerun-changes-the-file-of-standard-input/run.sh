#!/bin/bash
# Bug: Reruns change the attributes of the user's file that is the standard input
# requires: python3
# A rerun must not change the metadata of the user's file that is its standard input.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
python=$(python3 -c 'import sys; print(sys.executable)')
# count_attempts ARGUMENT: sets attempt_count to the attribute after one trace.
count_attempts() {
	rm -rf data request job.trace && mkdir data && printf old >data/f && : >request
	"$python" -c 'import os; os.setxattr("request", "user.attempts", b"0")' || finish_test 2 "SETUP: the file system has no user attributes"
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.sh" --output job.trace -- \
		"$python" "$input_directory/program.py" "$1" <request >trace.log 2>&1 || finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	attempt_count=$("$python" -c 'import os; print(int(os.getxattr("request", "user.attempts")))')
}
count_attempts request
[ "$attempt_count" = 1 ] || finish_test 2 "CONTROL: the count is $attempt_count after changes by path, expected 1"
count_attempts -
[ "$attempt_count" = 1 ] && finish_test 0 "OK: only the first run has changed the file"
finish_test 1 "BUG: user.attempts of the user's file is $attempt_count, expected 1"
