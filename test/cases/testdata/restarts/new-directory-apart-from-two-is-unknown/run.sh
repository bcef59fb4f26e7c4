#!/bin/bash
# Bug: A broken `restart` is UNKNOWN if its failure needs a new directory apart from two old ones
# Exits with 1 while the bug shows, with 0 if crashcut is right, and with 2 if the set-up or a control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || { echo "SETUP FAILED: mktemp"; exit 2; }
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || { echo "SETUP FAILED: cannot copy the scripts"; exit 2; }

# get_verdict ARGUMENT... prints the first word of the report of crashcut check.
get_verdict() {
    timeout 200 crashcut check -q -j 4 --skip-fix-tests "$@" >report.txt 2>errors.txt
    grep -v '^ *Coverage' report.txt | head -n 3 | cut -c 1-240 >&2
    awk 'NR == 1 { print $1 }' report.txt
}

# require_control EXPECTED ARGUMENT... exits with 2 unless the verdict is EXPECTED.
require_control() {
    local expected=$1 verdict
    verdict=$(get_verdict "${@:2}")
    [ "$verdict" = "$expected" ] || { echo "CONTROL FAILED: ${*:2} is ${verdict:-without a verdict}, expected $expected"; exit 2; }
}

# compare_verdict EXPECTED ARGUMENT... appends to mismatches unless the verdict is EXPECTED.
mismatches=
compare_verdict() {
    local expected=$1 verdict
    verdict=$(get_verdict "${@:2}")
    [ "$verdict" = "$expected" ] || mismatches+="${*:2} is ${verdict:-without a verdict}, expected $expected; "
}

require_control FAILED in_run.star
require_control FAILED control.star
compare_verdict FAILED bug.star
if [ -n "$mismatches" ]; then
    echo "BUG: ${mismatches%; }"
    exit 1
fi
echo "OK: the failing pair is reproduced"
