#!/bin/bash
# A valid module with a parameter named run must not become a job.
. "$(dirname "$0")/../start_cluster.sh"
start_cluster
mkdir night
printf 'load("names.star", "get_path")\ndef run(io, rank):\n    io.mkdir(get_path(1))\n' >night/job.star
printf 'def get_path(number):\n    return "/r%%d" %% number\n' >night/names.star
require_status 0 submit night # Control.
sed -i s/number/run/ night/names.star
crashcut check --quiet night/job.star || exit 2
crashcut check --quiet night; echo "check status: $?"
crashcut record --output-directory traces night; echo "record status: $?"
crashcut submit --quiet --batch night night
sed -i s/run/number/ night/names.star
require_status 0 submit night
check_batch 0 2
