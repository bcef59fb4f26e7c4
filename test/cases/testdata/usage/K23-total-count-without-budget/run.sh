#!/bin/bash
# The total count of four ranks that overwrite and truncate without barriers has no budget.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
