#!/bin/bash
# /output/1 is lost if rank 0 syncs, rank 1 runs up to its sync, and rank 0 then lists /done. That needs two preemptions.
cd "$(dirname "$0")" || exit 2
crashcut check --quiet --parallelism 2 --skip-fix-tests workload.star
case $? in
    0) exit 1 ;;
    1) exit 0 ;;
    *) exit 2 ;;
esac
