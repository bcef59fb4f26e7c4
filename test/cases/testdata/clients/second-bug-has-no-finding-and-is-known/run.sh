#!/bin/bash
# Bug: On `ext4-writeback` and `posix`, a missing `fsync` swallows a second bug, and `--fail-on new` passes it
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

mkdir first marker both
grep -v 'io.fsync(file)' "$input_directory/commit.star" >first/commit.star
grep -v 'fsync_dir("/markers")' "$input_directory/commit.star" >marker/commit.star
grep -v 'fsync_dir("/markers")' first/commit.star >both/commit.star
# run_commits MODEL compares the version with both bugs with the one that has only the first.
run_commits() {
	require_status 0 "the correct script on $1" check -q "$input_directory/commit.star" --model "$1"
	require_status 1 "control: the second bug alone on $1" check -q marker --model "$1"
	require_status 1 "the baseline on $1" check -q first --model "$1" --json
	mv output.txt baseline.jsonl
	run_crashcut check -q both --model "$1" --baseline baseline.jsonl --fail-on new >output.txt
	status=$?
	grep -E '^[A-Z]|Files' output.txt
}
run_commits ext4-ordered
[ $status = 1 ] && grep -q 'Files .*/markers/commit' output.txt || fail_setup "control on ext4-ordered: exit status $status, or no finding for the marker"
run_commits ext4-writeback
[ $status = 0 ] && report_bug "the lost marker has no finding on ext4-writeback, and --fail-on new exits with 0"
grep -q 'Files .*/markers/commit' output.txt || report_bug "the lost marker has no finding on ext4-writeback; the exit status is $status"
report_success "the lost marker is a new finding"
