#!/bin/bash
# A correct poll that prints a message at every 100th retry must pass.
timeout --kill-after 30 120 crashcut check --quiet --parallelism 1 --skip-fix-tests "$(dirname "$0")/job.star"
case $? in
    0) exit 0 ;;
    3 | 124 | 137) exit 1 ;;
    *) exit 2 ;;
esac
