#!/bin/bash
# Bug: A correct 10-line poll that appends to a list takes minutes
# Exits with 1 while the bug shows, 0 if the product is right, and 2 if the set-up or the control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

# Prints the core-seconds that the check of $1.star has used, within a timeout of $2 seconds.
measure_core_seconds() {
    local TIMEFORMAT='%U %S'
    { time timeout "$2" crashcut check -q -j 4 --skip-fix-tests "$1.star" >"$1.log" 2>&1; } 2>&1 | awk '{ print int($1 + $2) }'
}

control_seconds=$(measure_core_seconds control 20)
if ! grep -q '^PASSED' control.log; then
    echo "SETUP: the control is not PASSED after $control_seconds core-seconds"
    exit 2
fi
core_seconds=$(measure_core_seconds bug 130)
cat bug.log >&2
if [ "$core_seconds" -gt 48 ]; then
    echo "BUG: bug.star has used $core_seconds core-seconds, expected at most 48"
    exit 1
elif ! grep -q -E '^(PASSED|BOUNDED)' bug.log; then
    echo "SETUP: bug.star has no verdict after $core_seconds core-seconds; the machine may be overloaded"
    exit 2
fi
echo "OK: bug.star has a verdict after $core_seconds core-seconds"
