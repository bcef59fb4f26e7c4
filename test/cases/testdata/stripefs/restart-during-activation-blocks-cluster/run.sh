#!/bin/bash
# Bug: A restart of metadata0 during the first activation blocks the cluster, and `--faults` fails a correct script of 3 ranks
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
unset CRASHCUT_CONFIG
send_signal() { kill "-$1" "${@:2}"; sleep 0.7; }

# run_scenario IS_KILLED orders two clients in the activation of a cluster that has just started. It returns the status of a new job.
run_scenario() {
	create_cluster ext4-ordered
	start_job poll.star first.log; local first_pid=$job_pid
	start_job poll.star second.log; local second_pid=$job_pid
	wait_until grep -q connected first.log
	wait_until grep -q connected second.log
	send_signal STOP $first_pid $second_pid
	stop_servers TERM {0..11}
	start_servers {0..11}
	send_signal STOP "${server_pids[11]}"
	send_signal CONT $first_pid # It has the status of metadata0, and waits for that of storage9.
	if $1; then stop_servers KILL 0; start_servers 0; fi
	send_signal CONT $second_pid
	send_signal STOP "${server_pids[1]}"
	send_signal CONT "${server_pids[11]}" # Both clients ask metadata1 for the backup.
	send_signal STOP $second_pid "${server_pids[11]}"
	send_signal CONT "${server_pids[1]}" # The first client restores metadata1.
	send_signal KILL $first_pid
	send_signal CONT "${server_pids[11]}" $second_pid
	run_job create.star
} 2>&1

run_scenario false >control.log || fail_setup "control without the kill of metadata0: $(tail -1 control.log)"
bug_count=0
if ! run_scenario true >scenario.log; then
	echo "real servers: $(grep stripefs: scenario.log)"
	run_job create.star 2>&1 | sed 's/^/another job: /'
	bug_count=1
fi
stop_processes 2>/dev/null

timeout 300 crashcut check -q -j 4 "$input_directory/create.star" >output.txt 2>&1 || fail_setup "control without --faults: $(cat output.txt)"
timeout 300 crashcut check -q -j 4 --fail-fast --faults server-restart "$input_directory/create.star" >output.txt 2>&1
status=$?
grep -E '^[A-Z]|filesystem\]|Damage|Fault ' output.txt
[ $status -le 1 ] || fail_setup "check exited with $status"
[ $((bug_count + status)) = 0 ] || report_bug "a restart of metadata0 during the activation blocks all jobs, in $((bug_count + status)) of 2 scenarios"
report_success "the cluster serves after the restart"
