#!/bin/bash
# Bug: A storage server on an earlier copy of its directory is accepted, and synced data reads as zeros
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
create_cluster ext4-ordered
run_job reader.star >/dev/null 2>&1 # It binds the directories into a cluster.
stop_servers TERM 5
cp -a disks/storage3 copy || fail_setup "cp failed"
start_servers 5
run_job writer.star || fail_setup "writer.star failed"

stop_servers TERM 5
start_servers 5
[ "$(run_job reader.star 2>&1)" = intact ] || fail_setup "the control on the same directory is not intact"

stop_servers TERM 5
rm -rf disks/storage3 && mv copy disks/storage3
start_servers 5
result=$(run_job reader.star 2>&1)
[[ $result = damaged* ]] && report_bug "storage3 serves an earlier copy of its directory, and a synced file reads as $result"
report_success "the earlier copy is refused: $result"
