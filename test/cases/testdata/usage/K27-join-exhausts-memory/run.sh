#!/bin/bash
# A check that doubles its data with join must reach a logical limit before it runs out of memory.
ulimit -d 1500000 || exit 2
report=$(GOMAXPROCS=2 crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests "$(dirname "$0")/workload.star" 2>&1)
grep "out of memory" <<<"$report" && exit 1
grep "^FAILED\|Unexplorable" <<<"$report" || { echo "$report"; exit 1; }
