#!/bin/bash
# Bug: The swap of a masked record passes if the other record with its mask is not aligned to sectors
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

sed 's/^SHIFT = 100/SHIFT = 0/' bug.star >aligned.star
sed 's/if io.crc32(data) == .*/if data == swapped and io.crc32(swapped) == io.crc32(expected):/' bug.star >explicit.star
for control in aligned.star explicit.star; do
    [ "$(get_verdict --sector-size 512 $control)" = FAILED ] || { echo "CONTROL FAILED: $control is not FAILED"; exit 2; }
done
verdict=$(get_verdict --sector-size 512 bug.star)
[ "$verdict" = FAILED ] || { echo "BUG: bug.star is $verdict, expected FAILED"; exit 1; }
