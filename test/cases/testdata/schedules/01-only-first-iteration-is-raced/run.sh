#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
cd "$(dirname "$0")" || exit 2
run_check() {
    report=$(timeout 300 crashcut check --quiet -j 4 --skip-fix-tests "$1" 2>&1)
    check_status=$?
    grep -v '^target:' <<<"$report" | head -n 2
}
run_check control.star
[ "$check_status" = 1 ] || { echo "HARNESS FAILURE: the control has status $check_status, expected 1"; exit 2; }
exit_status=0
for workload in workload_*.star; do
    run_check "$workload"
    case $check_status in
        1) ;;
        0) echo "BUG: $workload has status 0, expected 1"; exit_status=1 ;;
        *) echo "HARNESS FAILURE: unexpected status $check_status"; exit 2 ;;
    esac
done
exit $exit_status
