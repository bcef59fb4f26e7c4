#!/bin/sh
# Usage: record.sh OUTPUT.trace [ETCD_FLAG...]
# Traces one write to a three-member etcd, with a disk per member. The flag --unsafe-no-fsync gives a finding.
set -eu
example=$(realpath "$(dirname "$0")") output=$(realpath "${1:?usage: record.sh OUTPUT.trace [ETCD_FLAG...]}")
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
"$example/workload.sh" setup
# The .tmp files are preallocated segments of the log, which a restart discards.
crashcut trace --server m1=m1 --server m2=m2 --server m3=m3 --exclude '*.tmp' --reruns "${RERUN_COUNT:-0}" \
	--checker "$example/check.sh" --output "$output" -- "$example/workload.sh" run "$@"
