#!/bin/bash
# Bug: A large `--run-budget` makes a job of 1 s allocate memory without a practical bound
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
get_verdict() { timeout "$1" crashcut check -j 2 --quiet --skip-fix-tests "${@:2}" 2>/dev/null | awk 'NR == 1 { print $1 }'; }
script=${SOURCE_DIRECTORY:-}/examples/restart_fixed.star
[ -f "$script" ] || exit_with_summary 2 "SETUP: SOURCE_DIRECTORY has no examples/restart_fixed.star"
verdict=$(get_verdict 60 "$script")
[ "$verdict" = PASSED ] || exit_with_summary 2 "SETUP: the verdict with the default budget is '$verdict', expected PASSED"
verdict=$(get_verdict 60 --run-budget 1000000000000 "$script")
[ "$verdict" = PASSED ] || exit_with_summary 1 "BUG: the verdict with --run-budget 1000000000000 is '$verdict' after 60 s, expected PASSED"
exit_with_summary 0 "OK: a large run budget does not delay the verdict"
