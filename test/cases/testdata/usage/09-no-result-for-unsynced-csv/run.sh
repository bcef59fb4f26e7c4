#!/bin/bash
# The check after a restart that joins 90 unsynced rows must end within its budget, instead of spending that on optional searches.
report=$(timeout 900 crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests --tally-budget 1 "$(dirname "$0")/workload.star")
[ $? = 1 ] && grep -q '\[application\] check failed' <<<"$report" || { echo "$report"; exit 1; }
! grep "too much work\|Unexplorable.*run budget.*workload.star:5" <<<"$report"
