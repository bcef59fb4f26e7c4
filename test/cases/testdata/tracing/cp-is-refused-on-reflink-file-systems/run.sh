#!/bin/bash
# Exits with 0 if the cp is traced on XFS, 1 if its FICLONE is refused, and 2 if the set-up fails.
# Needs root, loop devices and mkfs.xfs. The mount is in a private mount namespace.
# requires: root mkfs.xfs /dev/loop-control
if [ -z "${IS_IN_MOUNT_NAMESPACE:-}" ]; then
	unshare --mount true || exit 2
	IS_IN_MOUNT_NAMESPACE=1 exec unshare --mount bash "$0"
fi
temporary_directory=$(mktemp -d) || exit 2
trap 'cd /; umount --lazy "$temporary_directory/mount"; rm -rf "$temporary_directory"' EXIT
cd "$temporary_directory" && mkdir mount && truncate -s 320M image && mkfs.xfs -q image >/dev/null && mount -o loop image mount || exit 2
cd mount && mkdir data && printf old >data/f && printf new >new && cp --reflink=always new clone || exit 2
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]\n' >check.sh && chmod +x check.sh
crashcut trace --server disk=data --checker check.sh --output copy.trace -- \
	sh -c 'cp --reflink=auto new data/f; sync data/f; echo saved' 2>error.log && exit 0 # --reflink=auto is the default since coreutils 9.0.
cat error.log
grep -q FICLONE error.log && exit 1
exit 2
