#!/bin/bash
# A hard count exceeds the tally budget. It also exceeds the default one, which only takes longer.
# known-bug
report=$(crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests --tally-budget 2000 "$(dirname "$0")/workload.star")
[ $? = 1 ] || exit 2
! grep "tally budget" <<<"$report"
