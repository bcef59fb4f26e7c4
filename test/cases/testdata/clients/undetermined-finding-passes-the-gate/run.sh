#!/bin/bash
# Bug: `--fail-on new` exits with 0 although a finding is `undetermined` and its job is missing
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

mkdir workloads
cp "$SOURCE_DIRECTORY"/examples/restart_{unsynced,fixed}.star workloads || fail_setup "SOURCE_DIRECTORY is not a checkout"
require_status 1 "the baseline" check -q workloads --json
mv output.txt baseline.jsonl
gate=(check -q workloads --baseline baseline.jsonl --fail-on new)
require_status 0 "control: the unchanged workloads" "${gate[@]}"
grep -q 'application, known' output.txt || fail_setup "control: the finding is not known"
mkdir workloads/ocean && mv workloads/restart_unsynced.star workloads/ocean # A subdirectory is skipped.
run_crashcut "${gate[@]}" >output.txt
status=$?
grep -A2 'application, undetermined' output.txt || fail_setup "the finding is not undetermined"
[ $status = 3 ] && report_success "an undetermined finding gives the status 3"
report_bug "--fail-on new exits with $status, although a finding is undetermined and its job was not judged"
