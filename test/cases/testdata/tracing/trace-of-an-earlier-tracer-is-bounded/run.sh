#!/bin/bash
# 76ef93c has made pool.trace of a thread pool that prints "saved" without a wait for its sync. It must not be PASSED.
case_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && printf old >data/f
crashcut trace --server disk=data --checker "$case_directory/../check.sh" --output new.trace -- sync data/f </dev/null || exit 2
crashcut check --require-complete --parallelism 2 new.trace || exit 2
crashcut check --require-complete --parallelism 2 "$case_directory/pool.trace"
[ $? = 3 ]
