#!/bin/bash
# A correct restart of 16 ranks with 6 chunks each takes many minutes.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
