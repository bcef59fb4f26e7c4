#!/bin/bash
# Bug: A server on a full XFS does not start, so no client can free space
# requires: root mkfs.xfs fallocate /dev/loop-control
# A metadata server and a storage server restart on a full XFS, after a kill, a clean stop and `stripefs recover`.
if [ -z "$HAS_MOUNT_NAMESPACE" ]; then
	unshare -m true || { echo "SET-UP FAILURE: unshare -m failed"; exit 2; }
	HAS_MOUNT_NAMESPACE=1 exec unshare -m "$0"
fi
source "$(dirname "$0")/cluster.sh"
full_servers=(metadata0 storage3)
trap 'stop_processes 2>/dev/null; cd /; umount "${full_servers[@]/#/$work_directory/}" 2>/dev/null; rm -rf "$work_directory"' EXIT

# fill_disks takes all free space of both file systems, outside the servers' directories.
fill_disks() {
	for name in "${full_servers[@]}"; do
		for size in 16M 1M 64K 4K; do
			while fallocate -l $size "$name/filler.$((filler_count += 1))"; do :; done
		done
		sync -f "$name"
	done
} 2>/dev/null

mkdir disks
for name in "${full_servers[@]}"; do
	mkdir "$name" && truncate -s 300M "$name.image" && mkfs.xfs -q "$name.image" && mount -o loop "$name.image" "$name" || fail_setup "no XFS for $name"
	mkdir "$name/server" && ln -s "../$name/server" "disks/$name"
done
start_servers {0..11}
run_job fill.star || fail_setup "fill.star failed"
fail_setup() { report_bug "$*"; } # From here on, a server that does not start is the bug.
for fault in kill stop recover kill; do
	fill_disks
	case $fault in
	kill) stop_servers KILL 0 5; start_servers 0 5 ;;
	stop) stop_servers TERM {0..11}; start_servers {0..11} ;;
	recover) stop_servers KILL {0..11}; stripefs recover disks || report_bug "recover fails on a full disk"; start_servers {0..11} ;;
	esac
	run_job clean_up.star || report_bug "no job can free space after the fault $fault"
done
report_success "the servers restart on full disks"
