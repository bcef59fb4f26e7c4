#!/bin/bash
# A check that keeps many values, each within its limit, must reach a logical limit before it runs out of memory.
# known-bug
ulimit -d 1500000 || exit 2
report=$(GOMAXPROCS=2 crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests "$(dirname "$0")/workload.star" 2>&1)
grep "out of memory" <<<"$report" && exit 1
grep "^FAILED\|Unexplorable" <<<"$report" || { echo "$report"; exit 2; }
