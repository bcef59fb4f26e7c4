#!/bin/bash
# Bug: A correct restart that replays a synced log into two counters is UNKNOWN
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or a control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

# get_verdict SCRIPT prints the first word of the report of crashcut check.
get_verdict() {
    crashcut check -q -j 2 --skip-fix-tests "$1" | awk 'NR == 1 { print $1 }'
}

sed 's/total + int(fields\[1\])/& + (1 if last == 17 else 0)/' replay.star >broken.star
[ "$(get_verdict broken.star)" = FAILED ] || { echo "CONTROL FAILED: broken.star does not fail"; exit 2; }
verdict=$(get_verdict replay.star)
[ "$verdict" = PASSED ] || { echo "BUG: replay.star is $verdict, expected PASSED"; exit 1; }
