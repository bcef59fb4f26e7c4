#!/bin/bash
# Under the causal contract, the tally of 199 steps of one rank exhausts 8 GB after minutes.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star" --contract causal
