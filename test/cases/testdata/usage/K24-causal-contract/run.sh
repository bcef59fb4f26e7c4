#!/bin/bash
# 16 ranks of unsynced overwrites take many minutes under the causal contract.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star" --sector-size 512 --contract causal
