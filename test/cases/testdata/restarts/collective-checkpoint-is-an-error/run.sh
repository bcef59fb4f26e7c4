#!/bin/bash
# Bug: A collective io.checkpoint in restart(io, rank) is refused for the second rank
# known-bug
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

sed 's/^ranks = 2/ranks = 1/' save.star >one_rank.star
[ "$(get_verdict one_rank.star)" = PASSED ] || { echo "CONTROL FAILED: one_rank.star does not pass"; exit 2; }
verdict=$(get_verdict save.star)
[ "$verdict" = PASSED ] || { echo "BUG: save.star is ${verdict:-without a verdict}, expected PASSED"; exit 1; }
