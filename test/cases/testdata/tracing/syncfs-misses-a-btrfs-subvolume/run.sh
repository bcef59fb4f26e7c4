#!/bin/bash
# Exits with 0 if the program passes in both directories, 1 if it fails in the subvolume, and 2 if the set-up fails.
# Needs root, loop devices and mkfs.btrfs. The mount is in a private mount namespace.
# requires: root mkfs.btrfs btrfs /dev/loop-control
if [ -z "${IS_IN_MOUNT_NAMESPACE:-}" ]; then
	unshare --mount true || exit 2
	IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount bash "$0"
fi
temporary_directory=$(mktemp -d) || exit 2
trap 'cd /; umount --lazy "$temporary_directory/mount"; rm -rf "$temporary_directory"' EXIT
cd "$temporary_directory" && mkdir mount && truncate -s 320M image && mkfs.btrfs -q image >/dev/null && mount -o loop image mount || exit 2
cd mount && mkdir plain && btrfs -q subvolume create subvolume || exit 2
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]\n' >check.sh && chmod +x check.sh

check_directory() {
	printf old >"$1/f"
	crashcut trace --server "disk=$1" --checker check.sh --output "$1.trace" -- sh -c "printf new >$1/f; sync -f .; echo saved" || exit 2
	crashcut check -q "$1.trace" | head -n 1
	return "${PIPESTATUS[0]}"
}

check_directory plain || exit 2
check_directory subvolume
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
