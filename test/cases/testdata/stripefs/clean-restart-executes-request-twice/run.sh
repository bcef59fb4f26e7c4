#!/bin/bash
# Bug: A clean restart of the cluster executes a `rename` twice, which destroys a synced file
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"

has_progress() { has_exited "$job_pid" || [ "$(grep -c ^step job.log)" -ge $((step_count + 2)) ]; }
# run_scenario SERVER_INDEX... stops those servers with SIGTERM and starts them again, up to 30 times during one job.
run_scenario() {
	create_cluster ext4-ordered
	start_job queue.star job.log
	for ((restart_count = 0; restart_count < 30; restart_count++)); do
		step_count=$(grep -c ^step job.log)
		wait_until has_progress
		has_exited "$job_pid" && break
		stop_servers TERM "$@"
		start_servers "$@"
	done
	wait_for_job
}

run_scenario 0 {2..11} || fail_setup "control, with metadata1 running: $(tail -1 job.log)"
grep -qv ^step job.log && fail_setup "control, with metadata1 running: $(grep -v ^step job.log | head -1)"
echo "control: $restart_count restarts of all servers but metadata1 have no effect"
for attempt in 1 2 3; do
	run_scenario {0..11}
	grep -v ^step job.log | tail -4
	repeated_count=$((repeated_count + $(grep -c REPEATED job.log)))
	grep -q LOST job.log && report_bug "after $restart_count clean restarts of the cluster, a rename ran twice and replaced a synced file"
done
[ "$repeated_count" = 0 ] || report_bug "$repeated_count renames ran twice after a clean restart of the cluster"
report_success "each rename took effect once"
