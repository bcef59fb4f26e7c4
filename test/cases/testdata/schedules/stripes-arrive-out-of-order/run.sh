#!/bin/bash
# Bug: One script is PASSED with the default seed and FAILED with another, because stripes arrive in any order
# Exits with 1 while the bug shows, 0 if the verdict is right, and 2 if the set-up or the control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

# Prints the verdict of the script $1.star, or ERROR if the job has none. Further arguments are flags of check.
get_verdict() {
    local name=$1 verdict
    shift
    timeout 300 crashcut check -q -j 4 --skip-fix-tests --witness-directory "$name.witnesses" "$@" "$name.star" >"$name.log" 2>&1
    cat "$name.log" >&2
    verdict=$(grep -m 1 -o -E '^(PASSED|BOUNDED|FAILED|UNKNOWN)' "$name.log")
    echo "${verdict:-ERROR}"
}

control_verdict=$(get_verdict control --seed 4)
if [ "$control_verdict" != FAILED ]; then
    echo "SETUP: the control is $control_verdict, expected FAILED"
    exit 2
fi
witnesses=(control.witnesses/*.witness)
timeout 300 crashcut replay "${witnesses[0]}" >replay.log 2>&1
if ! grep -q 'the failure reproduces' replay.log; then
    echo "SETUP: the witness of the control does not reproduce its failure"
    exit 2
fi
verdict=$(get_verdict bug)
if [ "$verdict" != FAILED ]; then
    echo "BUG: bug.star is $verdict, expected FAILED like the control"
    exit 1
fi
echo "OK: bug.star and the control are FAILED"
