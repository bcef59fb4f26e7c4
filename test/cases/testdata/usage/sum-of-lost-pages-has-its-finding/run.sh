#!/bin/bash
# A failure that needs one of 2^40 values of a sum has its finding within a small run budget.
crashcut check --quiet --parallelism 1 --executions 1 --skip-fix-tests --sector-size 512 --run-budget 512 "$(dirname "$0")/workload.star"
case $? in
    1) exit 0 ;;
    3) exit 1 ;;
    *) exit 2 ;;
esac
