#!/bin/bash
# The race must be in step 3 and not in step 2.
cd "$(dirname "$0")" || exit 2
crashcut check --quiet --parallelism 2 --skip-fix-tests workload.star
case $? in
    0) exit 1 ;;
    1) exit 0 ;;
    *) exit 2 ;;
esac
