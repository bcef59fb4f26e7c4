#!/bin/bash
# A batch must not pass without a rejected input because an unrelated one has its file name.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
write_script ocean/save.star; write_script ice/save.star
echo 'def check(io): fail("lost"' >>ocean/save.star
require_status 2 submit ocean
require_status 0 submit ice
check_batch 3 0
