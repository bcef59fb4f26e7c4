#!/bin/bash
# A correct restart of 12 ranks that repairs 48 blobs takes many minutes.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
