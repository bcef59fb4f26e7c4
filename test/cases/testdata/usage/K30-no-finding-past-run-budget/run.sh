#!/bin/bash
# Past the run budget, a failure that needs eight losses has no finding.
# known-bug
crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests --sector-size 512 --run-budget 512 "$(dirname "$0")/workload.star"
case $? in
    1) exit 0 ;;
    3) exit 1 ;;
    *) exit 2 ;;
esac
