#!/bin/bash
# A program that now waits for its sync must be "fixed". Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
trace_job() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	crashcut trace "$1" disk=data --checker check.star --output job.trace -- bash -c "echo new 1<>data/f; (sleep 0.5; sync data/f) & $2" >/dev/null 2>&1 || exit 2
}
get_summary() {
	trace_job "$1" 'echo saved; wait' && crashcut check --quiet --json job.trace >baseline.json 2>/dev/null
	trace_job "$1" 'wait; echo saved' && crashcut check --quiet --baseline baseline.json job.trace 2>/dev/null
}
get_summary --stripefs | grep 'application, absent' || exit 2 # Control.
summary=$(get_summary --server) && echo "$summary"
[[ $summary == *'application, absent'* ]] || { echo "BUG: a real fix is not absent"; exit 1; }
