#!/usr/bin/env bash
# A race that needs two preemptions in a work queue of 6 ranks is beyond the bound. A random schedule must have it.
crashcut check --quiet --parallelism 2 --skip-fix-tests "$(dirname "$0")/workload.star"
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
