#!/bin/bash
# Bug: `set.difference` and `set.intersection` traverse a range of any length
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
# get_verdict prints the first word of the report of `crashcut check "${@:2}"`, which has a timeout of $1 seconds.
get_verdict() { timeout -k 5 "$1" crashcut check -j 2 --quiet --skip-fix-tests "${@:2}" 2>/dev/null | awk 'NR == 1 { print $1 }'; }
cp "$case_directory"/*.star . || exit_with_summary 2 "SETUP: the scripts cannot be copied"
# get_status prints the status of the job. It is "complete" if the limit makes the torn states unexplorable.
get_status() { timeout -k 5 70 crashcut check -j 2 --quiet --json --skip-fix-tests --unit-timeout 8s "$1" 2>/dev/null | grep -o '"status":"[a-z]*"' | head -n 1 | cut -d '"' -f 4; }
status=$(get_status control.star)
[ "$status" = complete ] || exit_with_summary 2 "SETUP: control.star has the status '$status', expected complete"
status=$(get_status workload.star)
[ "$status" = complete ] || exit_with_summary 1 "BUG: workload.star has the status '$status', expected complete: set.difference traverses a range of about 2^62 elements"
exit_with_summary 0 "OK: workload.star is complete"
