#!/bin/bash
# Bug: The late `truncate` of a killed job empties a file that another job has since read, synced and renamed
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
source "$(dirname "$0")/cluster.sh"
proxy_port=$((base_port + 20))

# run_scenario CALLS PATH delivers the truncate of a killed job after another job has made CALLS, and sets result to the content of PATH.
run_scenario() {
	create_cluster ext4-ordered
	rm -f hold deliver output && mkfifo output && : >proxy.log
	printf 'def run(io, rank):\n    file = io.open("/work/draft"); %s; io.fsync(file); io.fsync_dir("/work"); io.fsync_dir("/")\n' "$1" >other.star
	printf 'def run(io, rank):\n    print("content:", io.read_file("%s"))\n' "$2" >reader.star
	run_job prepare.star || fail_setup "prepare.star failed"
	python3 "$input_directory/proxy.py" $proxy_port "$base_port" >>proxy.log 2>&1 &
	job_pids+=($!)
	wait_until grep -q listening proxy.log
	stripefs run --servers "127.0.0.1:$proxy_port,${addresses#*,}" "$input_directory/truncate.star" >output 2>&1 &
	job_pid=$! && job_pids+=($!)
	exec 3<output
	read -r -t 30 line <&3 && [ "$line" = ready ] || fail_setup "truncate.star: $line"
	touch hold
	cat <&3 >/dev/null &
	wait_until grep -q held proxy.log
	{ kill -KILL $job_pid; wait $job_pid; } 2>/dev/null
	stripefs run --servers "$addresses" other.star || fail_setup "other.star failed"
	[ "$(stripefs run --servers "$addresses" reader.star 2>&1)" = "content: result" ] || fail_setup "$2 is not intact before the delivery"
	touch deliver
	wait_until grep -q delivered proxy.log
	result=$(stripefs run --servers "$addresses" reader.star 2>&1)
	echo "after $1: $result"
	[ "$result" = "content: result" ]
}

run_scenario 'io.write(file, 0, "result")' /work/draft || fail_setup "the control, a conflicting write, has not stopped the truncate"
run_scenario 'io.rename("/work/draft", "/work/final")' /work/final || has_bug=1
run_scenario 'io.rename("/work", "/published"); io.mkdir("/work")' /published/draft || has_bug=1
[ -n "$has_bug" ] && report_bug "the truncate of a killed job ran after another job had renamed the file or its directory"
report_success "the late truncate has no effect"
