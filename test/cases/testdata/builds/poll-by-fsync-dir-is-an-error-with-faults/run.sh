#!/bin/bash
# Bug: With `--faults`, a correct rank that waits for a directory with `fsync_dir` ends the job in `ERROR`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2

fail_setup() { echo "SETUP FAILED: $1"; exit 2; }

# run_check ARGUMENT... writes report.txt, and sets exit_status and verdict.
run_check() {
	timeout "${check_timeout:-120}" crashcut check -q -j 4 --skip-fix-tests "$@" >report.txt 2>&1
	exit_status=$?
	verdict=$(grep -m1 -oE '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR)' report.txt)
	echo "$*: status $exit_status, $(grep -m1 -E '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR|crashcut:)' report.txt | cut -c1-160)"
}

cp "$case_directory"/*.star . || fail_setup "cannot copy the scripts"
run_check poll_by_sync.star
[ "$exit_status" = 0 ] || fail_setup "the script is $verdict without faults"
run_check --faults rank-kill poll_by_listing.star
[ "$exit_status" = 0 ] || fail_setup "the poll by list_dir is $verdict"
run_check --faults rank-kill poll_by_sync.star
grep -m1 Reason report.txt
if [ "$verdict" != PASSED ] && [ "$verdict" != BOUNDED ]; then
	echo "BUG: the correct script is $verdict"
	exit 1
fi
echo "OK: the verdict is $verdict"
