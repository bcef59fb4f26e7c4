#!/bin/bash
# Bug: A `submit` removes a failing entry from its batch if `run` is misspelled and another script loads the file
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || { echo "SET-UP FAILURE: mktemp failed"; exit 2; }
trap 'rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
run_crashcut() { timeout 300 crashcut "$@" 2>>stderr.log; }
# require_status STATUS DESCRIPTION ARGUMENT... writes the standard output of crashcut to output.txt.
require_status() {
	run_crashcut "${@:3}" >output.txt
	local status=$?
	[ "$status" = "$1" ] || fail_setup "$2: exit status $status, expected $1"
}
# start_cluster runs one coordinator and one worker on loopback.
start_cluster() {
	local port=${FIRST_PORT:-26100}
	crashcut cluster init --coordinators "127.0.0.1:$port" --output-directory credentials >/dev/null 2>&1 &&
		crashcut cluster issue ci --authority credentials/authority.json --output ci.json >/dev/null 2>&1 || fail_setup "no credentials"
	crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator \
		--address "127.0.0.1:$port" --listen "127.0.0.1:$port" >coordinator.log 2>&1 &
	process_ids=$!
	crashcut worker --credentials credentials/worker.json --data-directory worker --slots 2 \
		--address "127.0.0.1:$((port + 1))" --listen "127.0.0.1:$((port + 1))" >worker.log 2>&1 &
	process_ids="$! $process_ids"
	trap 'for process_id in $process_ids; do kill $process_id; wait $process_id; done; rm -rf "$work_directory"' EXIT
	export CRASHCUT_CONFIG=$work_directory/ci.json
	require_status 0 "the start of the cluster" status
}

start_cluster
# run_submissions BATCH OTHER_SCRIPT submits a failing workload, misspells its run, and submits the directory again.
run_submissions() {
	mkdir "$1"
	cp "$SOURCE_DIRECTORY/examples/restart_unsynced.star" "$1/restart.star" || fail_setup "SOURCE_DIRECTORY is not a checkout"
	printf '%b\ndef run(io, rank):\n    io.mkdir("/rank.%%d" %% rank)\n' "$2" >"$1/other.star"
	require_status 1 "the first submission to $1" submit -q "$1" --batch "$1"
	sed -i 's/^def run(/def rnu(/' "$1/restart.star"
	run_crashcut submit -q "$1" --batch "$1" >output.txt
	run_crashcut wait -q --batch "$1" >output.txt
	status=$?
	run_crashcut status --batch "$1"
}
run_submissions control 'ranks = 4'
[ $status != 0 ] || fail_setup "control: the batch passes although no script loads the workload"
run_submissions night 'load("restart.star", count = "ranks")\nranks = count'
[ $status = 0 ] && report_bug "a submit has removed the failing entry, and the batch passes"
report_success "the batch exits with $status"
