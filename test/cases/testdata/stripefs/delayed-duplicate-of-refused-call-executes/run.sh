#!/bin/bash
# Bug: A delayed copy of a resent `unlink` runs after the call has returned `ENOENT`, and removes another job's synced file
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
proxy_port=$((base_port + 20))
deliver_request() { touch deliver; wait_until grep -q delivered proxy.log; }

# run_scenario IS_LATE delivers the first copy of a resent unlink before or after another job has written the file.
run_scenario() {
	create_cluster ext4-ordered
	rm -f deliver
	: >proxy.log
	python3 "$input_directory/proxy.py" $proxy_port "$base_port" >>proxy.log 2>&1 &
	job_pids+=($!)
	wait_until grep -q listening proxy.log
	addresses="127.0.0.1:$proxy_port,${addresses#*,}" run_job clean_up.star || fail_setup "clean_up.star failed"
	grep -q cut proxy.log || fail_setup "the proxy has cut no connection"
	$1 || deliver_request
	run_job writer.star || fail_setup "writer.star failed"
	deliver_request
	result=$(run_job reader.star 2>&1)
}

run_scenario false
[ "$result" = exists ] || fail_setup "control: $result"
run_scenario true
[ "$result" = missing ] && report_bug "an unlink that had returned ENOENT later removed another job's synced file"
[ "$result" = exists ] || fail_setup "reader.star: $result"
report_success "the delayed copy of the request has no effect"
