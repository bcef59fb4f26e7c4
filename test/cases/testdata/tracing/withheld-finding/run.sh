#!/bin/bash
# --fail-fast must report the finding of a checker whose first runs have failed.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && head -c 49152 /dev/zero >data/file
printf '#!/bin/sh\nsleep 0.05\n[ "$(tr -d x <"$1/disk/file" | wc -c)" != 4096 ]\n' >check.sh
tr '\0' x <data/file >next
crashcut trace --server disk=data --checker check.sh --output job.trace -- dd if=next of=data/file bs=48K conv=notrunc || exit 2
crashcut check --quiet --parallelism 1 --fail-fast --timeout 90s job.trace
case $? in 1) exit 0 ;; 3) exit 1 ;; *) exit 2 ;; esac
