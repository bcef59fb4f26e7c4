#!/bin/bash
# Bug: A client that is slow during the repair of metadata0 fails with "run stripefs recover" after a later restart of metadata1
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
read_boot_record() { python3 -c 'import os; print(os.getxattr("disks/metadata0/format", "user.boot"))'; }
has_stopped() { ! grep -h '^State:' /proc/"$1"/task/*/status | grep -qv stopped; }
pause_process() { kill -STOP "$1"; wait_until has_stopped "$1"; }
has_new_boot_record() { [ "$(read_boot_record)" != "$boot_record" ]; }

# run_scenario IS_PAUSED_IN_REPAIR restarts metadata0 and then metadata1 while poll.star is paused, and returns its status.
run_scenario() {
	create_cluster ext4-ordered
	start_job poll.star job.log
	wait_until grep -q ready job.log
	$1 || pause_process "$job_pid"
	stop_servers KILL 0
	if $1; then # The pause of storage9 keeps the job in its request for the statuses of all servers.
		boot_record=$(read_boot_record)
		pause_process "${server_pids[11]}"
		start_servers 0
		wait_until has_new_boot_record
		pause_process "$job_pid"
		kill -CONT "${server_pids[11]}"
	else
		start_servers 0
	fi
	run_job finish.star || fail_setup "the repair of metadata0 failed"
	stop_servers KILL 1
	start_servers 1
	kill -CONT "$job_pid"
	wait_for_job
}

run_scenario false || fail_setup "control: $(cat job.log)"
run_scenario true && run_scenario true && run_scenario true && report_success "the job continues"
grep -q "stripefs recover" job.log || fail_setup "poll.star: $(cat job.log)"
run_job poll.star >/dev/null 2>&1 || fail_setup "a new job is refused too"
report_bug "a new job is served, but the running one failed: $(tail -n 1 job.log)"
