#!/bin/bash
# Bug: A new bug in another directory is `known` if the files have one base name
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

# run_commits ARCHIVE_NAME compares a version that also omits the fsync of the archive with the first one.
run_commits() {
	rm -rf first second && mkdir first second
	sed "s|\"/archive/state\"|\"/archive/$1\"|" "$input_directory/save.star" >first/save.star
	sed 's/^UNSYNCED = .*/UNSYNCED = PATHS/' first/save.star >second/save.star
	require_status 1 "the first version" check -q first --json
	mv output.txt baseline.jsonl
	grep -q /archive baseline.jsonl && fail_setup "the first version damages the archive"
	run_crashcut check -q second --baseline baseline.jsonl --fail-on new >output.txt
	status=$?
	grep -E '^  [0-9a-f]{12}|Files' output.txt | head -2
}
run_commits result
[ $status = 1 ] || fail_setup "control with another base name: exit status $status, expected 1"
run_commits state
[ $status = 0 ] && report_bug "the new damage of /archive/state is known, and --fail-on new exits with 0"
[ $status = 1 ] || fail_setup "check exited with $status"
report_success "the damage of /archive/state is new"
