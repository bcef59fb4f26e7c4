#!/bin/bash
# A checker that rejects one particular st_blocks of a file over 64 KiB must get its finding.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data && truncate -s 80K data/file
printf '#!/bin/sh\n[ "$(du -B512 "$1/disk/file" | cut -f1)" != 16 ]\n' >check.sh
tr '\0' x <data/file >next
crashcut trace --server disk=data --checker check.sh --output job.trace -- dd if=next of=data/file bs=80K conv=notrunc || exit 2
crashcut check --quiet job.trace
[ $? = 1 ]
