#!/bin/bash
# Bug: A correct restart is an ERROR for a return statement that no crash state reaches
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

sed 's/range(30)/range(3)/' bug.star >short.star
sed 's/return False/fail("not ready")/' bug.star >failing.star
for control in failing.star short.star; do
    [ "$(get_verdict $control)" = PASSED ] || { echo "CONTROL FAILED: $control is not PASSED"; exit 2; }
done
verdict=$(get_verdict bug.star)
[ "$verdict" = PASSED ] || { echo "BUG: bug.star is $verdict, expected PASSED"; exit 1; }
