#!/bin/sh
# Usage: record.sh WORKLOAD.star OUTPUT.trace
# Traces stripefs's twelve server processes with crashcut trace instead of the SDK. The workload has one
# rank, and its check uses only calls that run has too.
set -eu
cluster=$(realpath "$(dirname "$0")/cluster.sh") workload=$(realpath "$1") output=$(realpath "$2")
. "$cluster"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
run_on_cluster disks "$workload" 'prepare(io)'
stripefs recover disks

# A checker is one file, so this one includes the shell function and the workload.
cat "$cluster" - >checker.sh <<END
# At the start of a job, all servers change an attribute at once. Those 2^12 states precede the workload.
grep -q started "\$2" || exit 0
hash stripefs || exit 127
export GOMAXPROCS=1
# An image is a copy of servers that were not stopped.
stripefs recover --accept-earlier-copy "\$1" || exit 3
echo $(base64 -w 0 "$workload") | base64 -d >"\$1/workload.star"
run_on_cluster "\$1" "\$1/workload.star" 'check(io)'
END

set --
for name in $servers; do
	set -- "$@" --server "$name=disks/$name"
done
# Like the SDK, record the one schedule of the single client.
crashcut trace "$@" --reruns 0 --checker checker.sh --output "$output" -- \
	sh -ec '. "$1"; run_on_cluster disks "$2" "print(\"started\"); execute(io, rank)" 2>&1' sh "$cluster" "$workload"
