#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
cd "$(dirname "$0")" || exit 2
timeout 300 crashcut check --quiet -j 3 --model ext4-writeback fixed.star || exit 2
report=$(timeout 300 crashcut check --quiet -j 3 --model ext4-writeback workload.star)
[ $? = 1 ] || exit 2
if grep 'no sync removes it' <<<"$report"; then
    echo "BUG: one fsync removes the finding"
    exit 1
fi
