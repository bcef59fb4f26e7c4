#!/bin/bash
# known-bug
# A restart that resumes a download without a truncate must get a complete report. This is job 61 of the coordinated night 99013.
crashcut check --quiet --json --parallelism 1 --timeout 20s "$(dirname "$0")/workload.star" | grep -q '"status":"complete"'
