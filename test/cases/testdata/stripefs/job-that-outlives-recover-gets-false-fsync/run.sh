#!/bin/bash
# Bug: A job that outlives `stripefs recover` gets a successful `fsync` for data that is lost
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

# run_scenario MODEL FAULT sets outcome to lost, intact or error.
run_scenario() {
	create_cluster "$1"
	start_job writer.star writer.log
	wait_until grep -q written writer.log
	case $2 in
	storage-kill) stop_servers KILL {2..11}; start_servers {2..11} ;;
	cluster-kill | cluster-power-loss)
		stop_servers KILL {0..11}
		[ "$2" = cluster-kill ] || rm disks/storage*/chunks/* # No chunk has been synced, so a power loss may drop all.
		stripefs recover disks || fail_setup "recover failed"
		start_servers {0..11} ;;
	esac
	run_job continue.star || fail_setup "continue.star failed"
	wait_for_job
	run_job reader.star >reader.log 2>&1 || fail_setup "reader.star failed: $(cat reader.log)"
	echo "$1, $2: $(tail -1 writer.log); $(cat reader.log)"
	outcome=error
	if grep -q 'fsync returned None' writer.log; then
		grep -q intact reader.log && outcome=intact || outcome=lost
	fi
}

run_scenario ext4-writeback none
[ $outcome = intact ] || fail_setup "control without a fault: $outcome"
run_scenario ext4-writeback storage-kill
[ $outcome = error ] || fail_setup "control with a kill of only the storage servers: $outcome, expected EIO"
loss_count=0
run_scenario ext4-writeback cluster-kill
[ $outcome = lost ] && loss_count=$((loss_count + 1))
run_scenario ext4-ordered cluster-power-loss
[ $outcome = lost ] && loss_count=$((loss_count + 1))
[ $loss_count = 0 ] || report_bug "fsync acknowledged lost data after stripefs recover in $loss_count of 2 scenarios"
report_success "no sync acknowledged lost data"
