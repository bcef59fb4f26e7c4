#!/bin/bash
# A module that is loaded only through a module in a subdirectory must not become a job.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
mkdir -p night/lib
echo 'NAME = "/a"' >night/config.star
printf 'load("../config.star", "NAME")\nPATH = NAME + "b"\n' >night/lib/paths.star
printf 'load("config.star", "NAME")\nload("lib/paths.star", "PATH")\ndef run(io, rank):\n    io.mkdir(PATH)\n' >night/job.star
require_status 0 submit night # Control, with a direct load.
sed -i 1d night/job.star
crashcut check --quiet night/job.star || exit 2
crashcut submit --quiet --batch night night
check_batch 0 2
