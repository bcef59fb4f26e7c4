#!/bin/bash
# A batch must pass after the correction of the only script that loads a module.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
write_script night/job.star
echo 'NAME = "/a"' >night/library.star
echo 'load("library.star", "NAME"' >>night/job.star
require_status 2 submit night
echo ')' >>night/job.star
require_status 0 submit night
check_batch 0 2
