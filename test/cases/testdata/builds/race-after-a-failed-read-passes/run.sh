#!/bin/bash
# Bug: With `--faults`, a race in the handler of a failed `read_file`, `list_dir` or `size` is `PASSED`, without a bound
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
run_check --faults io-error handler_is_reached.star
[ "$verdict" = FAILED ] || fail_setup "no fault reaches the handler of read_file"
run_check --faults io-error failed_open.star
[ "$verdict" = FAILED ] || fail_setup "the same race after a failed open is $verdict, expected FAILED"
run_check --faults io-error failed_read.star
if [ "$verdict" != FAILED ]; then
	echo "BUG: $verdict, although rank 1 can commit before the handler of rank 0 runs"
	exit 1
fi
echo "OK: the verdict is $verdict"
