#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
fail_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || fail_harness mktemp
trap 'rm -rf "$work_directory"' EXIT
command -v crashcut stripefs >/dev/null && cp "$input_directory"/*.star "$work_directory" && cd "$work_directory" || fail_harness "programs or inputs are missing"
# run_check prints the start of the report, and sets check_status to the exit status of crashcut.
run_check() {
    timeout 200 crashcut check --quiet -j 4 --skip-fix-tests "$@" >report.txt 2>&1
    check_status=$?
    echo "crashcut check $*: status $check_status"
    grep -v '^target:' report.txt | cut -c1-200 | head -n 10
}
run_check control.star 
[ "$check_status" = 5 ] || fail_harness "the control has status $check_status, expected 5"
run_check workload.star 
case $check_status in
    1) echo "BUG: a missing argument is reported as a crash bug"; exit 1 ;;
    5) echo "CORRECT"; exit 0 ;;
    *) fail_harness "unexpected status $check_status" ;;
esac
