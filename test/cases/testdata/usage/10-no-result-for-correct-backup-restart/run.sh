#!/bin/bash
# The second crashes of a restart are repeated in each placement of its new directories, for each placement of the old ones.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
