#!/bin/bash
# Bug: On a full XFS, each clean restart halves the reserve
# requires: root mkfs.xfs python3 /dev/loop-control
# Another program takes all free space before each clean restart of metadata0, which must keep its reserve of 6 MiB.
if [ -z "$HAS_MOUNT_NAMESPACE" ]; then
	unshare -m true || { echo "SET-UP FAILURE: unshare -m failed"; exit 2; }
	HAS_MOUNT_NAMESPACE=1 exec unshare -m "$0"
fi
source "$(dirname "$0")/cluster.sh"
trap 'stop_processes 2>/dev/null; cd /; umount "$work_directory/mount" 2>/dev/null; rm -rf "$work_directory"' EXIT
printf 'def run(io, rank):\n    io.list_dir("/")\n' >list.star
run_listing() { timeout -k 2 100 stripefs run --servers "$addresses" list.star 2>&1; }
fill_disk() {
	sync -f mount
	python3 -c 'import os
descriptor = os.open("mount/filler", os.O_WRONLY)
offset, length = os.fstat(descriptor).st_size, 1 << 26
while length >= 1024:
    try: os.posix_fallocate(descriptor, offset, length); offset += length
    except OSError: length //= 2'
}

mkdir disks mount && truncate -s 300M image && mkfs.xfs -q image && mount -o loop image mount || fail_setup "no XFS"
mkdir mount/data && touch mount/filler && ln -s ../mount/data disks/metadata0
start_servers {0..11}
run_listing || fail_setup "the first job failed"
for _ in 1 2 3; do
	fill_disk
	stop_servers TERM 0
	start_servers 0
	run_listing || report_bug "the job after a restart failed"
done
reserve_kib=$(du -k mount/data/reserve | cut -f1)
[ "$reserve_kib" -ge 5120 ] || report_bug "the reserve has $reserve_kib KiB, expected at least 5120"
report_success "the reserve has $reserve_kib KiB"
