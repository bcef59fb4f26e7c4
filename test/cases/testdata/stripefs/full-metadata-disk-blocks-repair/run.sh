#!/bin/bash
# Bug: After a power loss of a metadata server whose disk is full, every job fails, and no client can free space
# requires: root python3 mkfs.ext4 /dev/loop-control
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails. It needs root, for a loop device.
if [ -z "$HAS_MOUNT_NAMESPACE" ]; then
	unshare -m true || { echo "SET-UP FAILURE: unshare -m failed"; exit 2; }
	HAS_MOUNT_NAMESPACE=1 exec unshare -m "$0"
fi
source "$(dirname "$0")/cluster.sh"
trap 'stop_processes 2>/dev/null; cd /; umount "$work_directory/disks/metadata0" 2>/dev/null; rm -rf "$work_directory"' EXIT
mount_disk() { mount -o loop,commit=300 disk.image disks/metadata0 || fail_setup "mount failed"; }
# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH drops all that ext4 has not written.
shut_down_disk() { python3 -c 'import fcntl, os, struct; fcntl.ioctl(os.open("disks/metadata0", os.O_RDONLY), 0x8004587d, struct.pack("I", 2))'; }

# run_scenario INODE_COUNT cuts the power of metadata0 after fill.star, and returns the status of clean_up.star.
run_scenario() {
	stop_processes 2>/dev/null
	umount disks/metadata0 2>/dev/null
	rm -rf disks disk.image
	mkdir -p disks/metadata0
	truncate -s 16M disk.image && mkfs.ext4 -q -b 4096 -N "$1" disk.image || fail_setup "mkfs.ext4 failed"
	mount_disk
	start_servers {0..11}
	run_job fill.star 2>&1 || fail_setup "fill.star failed"
	stop_servers KILL 0
	shut_down_disk && umount disks/metadata0 || fail_setup "the power loss failed"
	mount_disk
	start_servers 0
	run_job clean_up.star 2>&1
}

run_scenario 1024 || fail_setup "the control with free inodes failed"
run_scenario 128 && report_success "the cluster serves after the restart on a full disk"
stop_servers TERM 0
start_servers 0
run_job clean_up.star 2>&1 && report_success "the cluster serves after a second restart"
report_bug "after a power loss of a full metadata server, every job fails, also one that would free space"
