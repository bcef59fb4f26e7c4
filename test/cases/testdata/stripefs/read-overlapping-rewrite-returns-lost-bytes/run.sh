#!/bin/bash
# Bug: A read that overlaps the rewrite of lost bytes returns zeros without `EIO`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
send_signal() { kill "-$1" "${@:2}"; sleep 0.7; }
list_chunk_servers() { for server in {2..11}; do [ -z "$(ls "disks/${server_names[server]}/chunks")" ] || echo "$server"; done; }

# run_scenario IS_LOST IS_REWRITTEN reads two stripes while the server of the second is paused.
run_scenario() {
	create_cluster ext4-writeback
	start_job reader.star reader.log; local reader_pid=$job_pid
	wait_until grep -q synced reader.log
	local slow_server=$(list_chunk_servers)
	start_job writer.star writer.log; local writer_pid=$job_pid
	wait_until grep -q opened writer.log
	run_job signal.star || fail_setup "signal.star failed"
	wait_until grep -q written reader.log
	local lossy_server=$(list_chunk_servers | grep -vx "$slow_server")
	if $1; then stop_servers KILL "$lossy_server"; start_servers "$lossy_server"; fi
	send_signal STOP "$reader_pid" "$writer_pid"
	run_job signal.star || fail_setup "signal.star failed"
	send_signal STOP "${server_pids[slow_server]}"
	send_signal CONT "$reader_pid" # It has read the first stripe, and waits for the second.
	if $2; then kill -CONT "$writer_pid"; wait_until grep -q rewritten writer.log; fi
	kill -CONT "${server_pids[slow_server]}"
	wait_until grep -q 'read returned' reader.log
	echo "is_lost=$1, is_rewritten=$2: $(tail -n +3 reader.log | paste -sd ';')"
}

run_scenario false true
grep -q 'first byte: b"a"' reader.log || fail_setup "the control without a loss did not read the data"
run_scenario true false
grep -q 'input/output error' reader.log || fail_setup "the control without the rewrite did not get EIO"
run_scenario true true
grep -qF 'first byte: b"\x00"' reader.log && report_bug "a read that overlaps the rewrite of lost bytes returns zeros for the rank's own write, without an error"
report_success "the read returns the data or an error"
