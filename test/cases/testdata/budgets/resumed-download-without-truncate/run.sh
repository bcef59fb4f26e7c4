#!/bin/bash
# A restart that resumes a download without a truncate must get a complete report, with the files of all groups of ranks.
# This is job 61 of the coordinated night 99013.
report=$(crashcut check --quiet --json --parallelism 2 --skip-fix-tests "$(dirname "$0")/workload.star")
for expected in '"status":"complete"' 'restart: file /downloads/{0,1}/complete' 'restart: file /downloads/{46,47}/complete'; do
	grep -qF "$expected" <<<"$report" || { echo "the report lacks $expected: $report"; exit 1; }
done
