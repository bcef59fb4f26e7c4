#!/bin/bash
# 500 unsynced overwrites and truncates of one file must get a verdict. They have none after 200 core-seconds.
# known-bug
TIME_LIMIT=6 exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/../../review/record-of-truncate-cycle-does-not-end/workload.star"
