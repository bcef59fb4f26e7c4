#!/bin/bash
# Bug: `record --executions 1` of 500 writes and truncates does not end (1.2 s at 71c2008)
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs timeout; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
record_script() { timeout -k 20 300 crashcut record -j 2 --executions 1 --output-directory traces "$case_directory/$1" >record.log 2>&1; }
record_script control.star || exit_with_summary 2 "SETUP: the recording of control.star exits with $?, expected 0"
record_script workload.star
case $? in
0) exit_with_summary 0 "OK: workload.star is recorded within 300 s" ;;
124 | 137) exit_with_summary 1 "BUG: the recording of workload.star exceeds 300 s, expected about 1 s" ;;
*) exit_with_summary 2 "SETUP: the recording of workload.star ends with: $(tail -n 1 record.log)" ;;
esac
