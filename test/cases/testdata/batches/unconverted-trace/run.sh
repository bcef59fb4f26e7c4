#!/bin/bash
# A batch must not pass without a rejected JSON Lines trace.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
write_script night/job.star
cp "$SOURCE_DIRECTORY/testdata/vectors/large200.jsonl" night/other.jsonl || exit 2
require_status 2 submit night
check_batch 3 0
