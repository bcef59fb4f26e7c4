#!/bin/bash
# Bug: A stripe that arrives after the sync of another rank counts as synced
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or a control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
command -v crashcut >/dev/null || { echo "SETUP: crashcut is not on PATH"; exit 2; }
status=0
# get_verdict prints the verdict of the script $1, or NONE after the timeout. Further arguments are flags.
get_verdict() {
	timeout 60 crashcut check "$case_directory/$1" "${@:2}" -j 2 --quiet --skip-fix-tests >report.txt 2>&1
	grep -Eo -m 1 '^(PASSED|FAILED|BOUNDED|UNKNOWN|ERROR)' report.txt || echo NONE
}
test_case() {
	verdict=$(get_verdict "$1" "${@:3}")
	[ "$verdict" = "$2" ] || { echo "BUG: $1 is $verdict, expected $2"; status=1; }
}
test_case lost_first_stripe.fail.star FAILED
[ "$status" = 1 ] || echo "OK: each script has its expected verdict"
exit "$status"
