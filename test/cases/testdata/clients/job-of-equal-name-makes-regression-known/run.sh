#!/bin/bash
# Bug: A job that passed in the baseline and now fails is `known`, if another job has its name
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

# run_commits NAME compares two directories with their baseline, after atmosphere/NAME.star has lost its fsync.
run_commits() {
	rm -rf ocean atmosphere && mkdir ocean atmosphere
	cp "$SOURCE_DIRECTORY/examples/restart_unsynced.star" ocean/restart.star || fail_setup "SOURCE_DIRECTORY is not a checkout"
	cp "$SOURCE_DIRECTORY/examples/restart_fixed.star" "atmosphere/$1.star"
	require_status 1 "the baseline" check -q ocean atmosphere --json
	mv output.txt baseline.jsonl
	grep -q '"verdict":"passed"' baseline.jsonl || fail_setup "the atmosphere job does not pass in the baseline"
	sed -i '/io.fsync(file)/d' "atmosphere/$1.star"
	run_crashcut check -q ocean atmosphere --baseline baseline.jsonl --fail-on new >output.txt
	status=$?
	grep -E '^[A-Z]|^  [0-9a-f]{12}' output.txt
}
run_commits other
[ $status = 1 ] || fail_setup "control with distinct names: exit status $status, expected 1"
run_commits restart
[ $status = 0 ] && report_bug "a job that passed in the baseline now fails, and --fail-on new exits with 0"
report_success "the regression has the exit status $status"
