#!/bin/bash
# Bug: After a clean restart of metadata0, a metadata1 with a full XFS has no reserve, and its next restart stops the cluster
# requires: root mkfs.xfs fallocate /dev/loop-control
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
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
	sync -f xfs
} 2>/dev/null

# run_scenario SIGNAL restarts metadata0 with SIGNAL and then metadata1, and returns 0 if a job runs afterwards.
run_scenario() {
	stop_processes 2>/dev/null
	umount xfs 2>/dev/null
	rm -rf disks xfs.image
	mkdir -p disks xfs && truncate -s 300M xfs.image && mkfs.xfs -q xfs.image && mount -o loop xfs.image xfs || fail_setup "no XFS"
	mkdir xfs/server && ln -s ../xfs/server disks/metadata1
	start_servers {0..11}
	run_job prepare.star || fail_setup "prepare.star failed"
	fill_disk
	stop_servers "$1" 0
	start_servers 0
	run_job list.star || fail_setup "list.star failed after the restart of metadata0"
	echo "after SIG$1 of metadata0, the reserve of metadata1 has $(stat -c %b xfs/server/reserve 2>/dev/null || echo no) blocks"
	fill_disk
	stop_servers KILL 1
	rm -f server1.log
	stripefs serve metadata1 disks/metadata1 --model "$model" --listen "127.0.0.1:$((base_port + 1))" >server1.log 2>&1 &
	server_pids[1]=$!
	wait_until test -s server1.log
	grep -q '^127' server1.log || { cat server1.log; return 1; }
	run_job list.star
}

run_scenario KILL || fail_setup "control with SIGKILL"
run_scenario TERM || report_bug "metadata1 does not return on its full disk, so no client can free space"
report_success "metadata1 restarts on its full disk"
