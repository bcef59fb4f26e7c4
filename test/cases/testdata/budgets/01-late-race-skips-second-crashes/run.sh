#!/bin/bash
# A second-crash bug that needs one race must fail also if harmless races fill the first 32 executions.
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
workload=$(dirname "$0")/workload.star
sed 's/^writes_status = True/writes_status = False/' "$workload" >"$directory/control.star"
timeout 300 crashcut check --quiet -j 2 --skip-fix-tests "$directory/control.star" | grep "undo record is lost" || exit 2
timeout 300 crashcut check --quiet -j 2 --skip-fix-tests "$workload"
case $? in
0) exit 1 ;;
1) exit 0 ;;
*) exit 2 ;;
esac
