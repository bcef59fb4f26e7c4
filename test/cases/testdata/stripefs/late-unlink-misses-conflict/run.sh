#!/bin/bash
# Bug: The late `unlink` of a killed job removes a file that another job has extended and synced, if the file was created on the other metadata server
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
proxy_port=$((base_port + 20))

# run_scenario PATH delivers the unlink of a killed job after another job has appended to PATH, and sets result.
run_scenario() {
	create_cluster ext4-ordered
	rm -f hold deliver output && mkfifo output && : >proxy.log
	for name in remove append reader; do sed "s|PATH|$1|g" "$input_directory/$name.star" >$name.star; done
	run_job prepare.star || fail_setup "prepare.star failed"
	python3 "$input_directory/proxy.py" $proxy_port "$base_port" >>proxy.log 2>&1 &
	job_pids+=($!)
	wait_until grep -q listening proxy.log
	stripefs run --servers "127.0.0.1:$proxy_port,${addresses#*,}" remove.star >output 2>&1 &
	job_pid=$! && job_pids+=($!)
	exec 3<output
	read -r -t 30 line <&3 && [ "$line" = ready ] || fail_setup "remove.star: $line"
	touch hold
	cat <&3 >/dev/null &
	wait_until grep -q held proxy.log
	{ kill -KILL $job_pid; wait $job_pid; } 2>/dev/null
	stripefs run --servers "$addresses" append.star || fail_setup "append.star failed"
	[ "$(stripefs run --servers "$addresses" reader.star 2>&1)" = old,new ] || fail_setup "$1 is not intact before the delivery"
	touch deliver
	wait_until grep -q delivered proxy.log
	result=$(stripefs run --servers "$addresses" reader.star 2>&1)
}

run_scenario /local
[ "$result" = old,new ] || fail_setup "control: $result"
run_scenario /moved
[ "$result" = missing ] && report_bug "the unlink of a killed job removed /moved after another job had changed its size and synced it"
[ "$result" = old,new ] || fail_setup "reader.star: $result"
report_success "the late unlink has no effect"
