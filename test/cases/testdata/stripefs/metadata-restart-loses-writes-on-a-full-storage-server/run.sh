#!/bin/bash
# Bug: A clean restart of a metadata server makes a storage server with a full XFS lose its unsynced writes, although that server keeps running
# requires: root mkfs.xfs fallocate /dev/loop-control
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
if [ -z "$HAS_MOUNT_NAMESPACE" ]; then
	unshare -m true || { echo "SET-UP FAILURE: unshare -m failed"; exit 2; }
	HAS_MOUNT_NAMESPACE=1 exec unshare -m "$0"
fi
source "$(dirname "$0")/cluster.sh"
trap 'stop_processes 2>/dev/null; cd /; umount "$work_directory/xfs" 2>/dev/null; rm -rf "$work_directory"' EXIT

# fill_disk takes all free space of the XFS, outside the server's directory.
fill_disk() {
	touch xfs/filler
	for size in 16M 1M 64K 4K; do
		while fallocate -o "$(stat -c %s xfs/filler)" -l $size xfs/filler; do :; done
	done
} 2>/dev/null

# run_scenario FILL_COMMAND SIGNAL writes /file, restarts metadata0 with SIGNAL unless that is "none", and returns the status of the fsync.
run_scenario() {
	stop_processes 2>/dev/null
	umount xfs 2>/dev/null
	rm -rf disks xfs.image
	mkdir -p disks xfs && truncate -s 300M xfs.image && mkfs.xfs -q xfs.image && mount -o loop xfs.image xfs || fail_setup "no XFS"
	mkdir xfs/server && ln -s ../xfs/server disks/storage3
	start_servers {0..11}
	run_job write.star || fail_setup "write.star failed"
	$1
	[ "$2" = none ] || { stop_servers "$2" 0; start_servers 0; }
	run_job sync.star
}

run_scenario true TERM || fail_setup "control with free space"
run_scenario fill_disk none || fail_setup "control without a restart"
run_scenario fill_disk KILL || fail_setup "control with SIGKILL"
run_scenario fill_disk TERM && report_success "the write survives the clean restart of metadata0"
rm xfs/filler
run_job sync.star && report_bug "fsync failed after a clean restart of metadata0, while the disk of storage3 was full"
report_bug "a returned write is lost (EIO, also with free space again) after a clean restart of metadata0; storage3 has not restarted, and no sync has failed"
