#!/bin/bash
# Bug: A check or restart that returns False only in another schedule, placement or pair of crashes is PASSED
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or a control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

# get_verdict ARGUMENT... prints the first word of the report of crashcut check.
get_verdict() {
    crashcut check -q -j 2 --skip-fix-tests --timeout 150s "$@" >report.txt 2>errors.txt
    grep -v '^ *Coverage' report.txt | head -n 2 | cut -c 1-300 >&2
    awk 'NR == 1 { print $1 }' report.txt
}

sed 's/rank == 3/rank == 0/' last_rank.star >control.star
[ "$(get_verdict control.star)" = ERROR ] || { echo "CONTROL FAILED: the verdict of rank 0 is not ERROR"; exit 2; }
status=0
for script in interpreted.star schedule.star placement.star second_crash.star last_rank.star; do
    sed -E 's/return (False|"empty")/fail("broken")/' $script >control.star
    [ "$(get_verdict control.star)" = FAILED ] || { echo "CONTROL FAILED: $script with fail is not FAILED"; exit 2; }
    verdict=$(get_verdict $script)
    [ "$verdict" = ERROR ] || { echo "BUG: $script is $verdict, expected ERROR"; status=1; }
done
[ "$(get_verdict refuted.star)" = PASSED ] || { echo "BUG: refuted.star is not PASSED, although a guarantee excludes its verdict"; status=1; }
exit $status
