#!/bin/bash
# A correct restart that resumes at one of 20 steps, and renames a position file after each, takes 2 to 3 core-minutes.
# known-bug
TIME_LIMIT=3 exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
