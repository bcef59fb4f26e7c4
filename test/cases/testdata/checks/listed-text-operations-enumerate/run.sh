#!/bin/bash
# Bug: Three operations that the manual lists as lazy try every content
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
verdict=$(get_verdict 45 control.star)
[ "$verdict" = PASSED ] || exit_with_summary 2 "SETUP: control.star is '$verdict', expected PASSED"
failures=
for script in enumerate_elems.star zero_separator.star none_bound.star; do
	verdict=$(get_verdict 35 "$script")
	[ "$verdict" = PASSED ] || failures+=" $script is '$verdict';"
done
[ -z "$failures" ] || exit_with_summary 1 "BUG:$failures expected PASSED: an operation that the manual lists as lazy enumerates the data"
exit_with_summary 0 "OK: all scripts are PASSED"
