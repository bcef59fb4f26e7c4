#!/bin/bash
# 500 unsynced overwrites and truncates of one file must pass. They take about 120 core-seconds.
# Each part of the long reads used to explore all versions of all sectors again, and to divide again.
script=$(realpath "$(dirname "$0")/../../review/record-of-truncate-cycle-does-not-end/workload.star") || exit 2
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
timeout --kill-after 30 3600 crashcut check --quiet --parallelism 4 --unit-timeout 0 "$script" | tee report.txt
grep -q '^PASSED' report.txt
