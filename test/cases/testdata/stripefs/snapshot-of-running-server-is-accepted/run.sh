#!/bin/bash
# Bug: The snapshot of a running server is accepted, also by `recover`, and synced data reads as zeros
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# move_inode SOURCE DESTINATION gives DESTINATION the inode of /format, as the rollback of a volume does. Both keep their attributes.
move_inode() {
	cp -a "$1/format" saved_format && cp -a "$2/format" "$1/format" && mv "$1/format" "$2/format" && mv saved_format "$1/format" ||
		fail_setup "cannot move the inode of $1/format"
}

for index in 0 5; do
	name=${server_names[index]}
	create_cluster ext4-ordered
	run_job reader.star >/dev/null 2>&1 # It binds the directories into a cluster.
	rm -rf copy && cp -a "disks/$name" copy || fail_setup "cp failed"
	run_job writer.star || fail_setup "writer.star failed"
	stop_servers KILL "$index"
	mv "disks/$name" own && mv copy "disks/$name" && move_inode own "disks/$name"
	start_servers "$index"
	result=$(run_job reader.star 2>&1)
	[[ $result = *"$name runs on an earlier copy"* ]] || report_bug "the snapshot of $name is accepted: $result"

	stop_servers KILL {0..11}
	result=$(stripefs recover disks 2>&1) && report_bug "recover accepts the snapshot of $name"
	[[ $result = *"$name is an earlier copy"* ]] || fail_setup "recover: $result"
	mv "disks/$name" copy && mv own "disks/$name" && move_inode copy "disks/$name"
	stripefs recover disks || report_bug "recover refuses the own directory of $name"
	start_servers {0..11}
	result=$(run_job reader.star 2>&1)
	[ "$result" = intact ] || report_bug "on the own directory of $name the file is $result"
done
report_success "both snapshots are refused"
