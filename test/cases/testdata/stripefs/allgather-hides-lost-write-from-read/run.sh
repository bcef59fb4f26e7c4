#!/bin/bash
# Bug: After `AllGather`, a rank reads zeros without an error for a write that a storage server has lost
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
echo "{\"Replace\":{\"$SOURCE_DIRECTORY/examples/goprogram/main.go\":\"$input_directory/main.go\"}}" >overlay.json
(cd "$SOURCE_DIRECTORY" && CGO_ENABLED=0 timeout 150 go build -overlay "$work_directory/overlay.json" -o "$work_directory/program" ./examples/goprogram) ||
	fail_setup "the program did not build"

# run_scenario COLLECTIVE_CALL kills and restarts the storage servers between the write and that call.
run_scenario() {
	create_cluster ext4-writeback
	rm -f continue
	: >job.log
	stripefs run --servers "$addresses" --ranks 2 -- ./program "$1" >>job.log 2>&1 &
	job_pid=$! job_pids+=($!)
	wait_until grep -q written job.log
	wait_until grep -q 'connected 1' job.log
	for server in {2..11}; do
		if [ -n "$(ls "disks/${server_names[server]}/chunks")" ]; then stop_servers KILL "$server"; start_servers "$server"; fi
	done
	touch continue
	wait_for_job || fail_setup "the job failed: $(tail -1 job.log)"
	echo "$1: $(tail -1 job.log)"
}

run_scenario Barrier
grep -q 'may have lost' job.log || fail_setup "the control with Barrier did not get EIO"
run_scenario AllGather
grep -q 'error=<nil>, is_correct=false' job.log && report_bug "after AllGather, a rank reads zeros for another rank's returned write, without an error"
report_success "the read after AllGather returns the data or an error"
