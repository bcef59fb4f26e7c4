#!/bin/bash
# Bug: A broken restart is UNKNOWN if its failure needs the second stripe of one write
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or a control fails.
# known-bug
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

sed 's/0, "n" \* 8192/4096, "n" * 4096/' bug.star >one_stripe.star
for control in in_run.star one_stripe.star; do
    [ "$(get_verdict --model ext4-journal $control)" = FAILED ] || { echo "CONTROL FAILED: $control is not FAILED"; exit 2; }
done
verdict=$(get_verdict --model ext4-journal bug.star)
[ "$verdict" = FAILED ] || { echo "BUG: bug.star is $verdict, expected FAILED"; exit 1; }
