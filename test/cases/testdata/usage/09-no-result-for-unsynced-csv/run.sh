#!/bin/bash
# A restart that joins 90 unsynced rows and appends more takes many minutes.
# known-bug
exec "$(dirname "$0")/../../require_verdict.sh" "$(dirname "$0")/workload.star"
