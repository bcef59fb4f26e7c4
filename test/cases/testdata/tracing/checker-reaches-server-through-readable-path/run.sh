#!/bin/bash
# Bug: A checker reaches the user's live server through a Unix socket below `--sandbox-read`
# requires: python3
# A checker must not reach the user's server through a Unix socket below a --sandbox-read path.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
mkdir data project && : >project/database
timeout 120 python3 "$input_directory/server.py" &
server_id=$!
trap 'kill $server_id; cd / && rm -rf "$work_directory"' EXIT
for _ in $(seq 100); do [ -S project/server.socket ] || sleep 0.1; done
sed "s|@PROJECT_DIRECTORY@|$PWD/project|" "$input_directory/check.py.in" >check.py && chmod +x check.py
./check.py && [ -s project/database ] && : >project/database || finish_test 2 "SETUP: the server does not answer outside the sandbox"
timeout 300 crashcut trace --server disk=data --checker check.py --output job.trace -- sh -c 'echo new >data/f' >trace.log 2>&1 </dev/null ||
	finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
[ -s project/database ] && finish_test 2 "CONTROL: the checker reaches the server without --sandbox-read"
timeout 300 crashcut check -j 2 --sandbox-read "$PWD/project" job.trace >check.log 2>&1
[ -s project/database ] && finish_test 1 "BUG: the checker has sent $(wc -l <project/database) requests to the user's server: $(head -1 check.log)"
finish_test 0 "OK: the sandbox keeps the checker from the user's server"
