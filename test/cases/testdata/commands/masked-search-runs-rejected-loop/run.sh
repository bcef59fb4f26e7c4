#!/bin/bash
# The search past a fail must not run a loop over the count that the check has just rejected.
report=$(crashcut check -q --json --executions 1 --skip-fix-tests "$(dirname "$0")/save.star")
[ $? = 1 ] || exit 2
run_count=$(grep -oP '"run_count":\K\d+' <<<"$report") || exit 2
[ "$run_count" -lt 20000 ] || { echo "BUG: $run_count runs for two writes"; exit 1; }
