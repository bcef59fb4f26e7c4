#!/bin/bash
# The holds of many reads must leave reruns for the hold past a timeout of over 30 s.
# requires: python3
case_directory=$(dirname "$(realpath "$0")")
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf '#!/bin/sh\n! grep -q saved "$2" || test -s "$1/disk/f"\n' >check.sh
mkdir data && : >data/f && : >data/log
crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 "$case_directory/monitor.py" </dev/null || exit 2
crashcut check --parallelism 2 job.trace
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
