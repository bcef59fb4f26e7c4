#!/bin/bash
# A restart that resumes a download without a truncate must get a complete report, with the files of all groups of ranks.
# This is job 61 of the coordinated night 99013, with 6 of its 48 ranks.
report=$(crashcut check --quiet --json --parallelism 2 --skip-fix-tests "$(dirname "$0")/workload.star")
for expected in '"status":"complete"' 'restart: file /downloads/0/complete' 'restart: file /downloads/5/complete'; do
	grep -qF "$expected" <<<"$report" || { echo "the report lacks $expected: $report"; exit 1; }
done
