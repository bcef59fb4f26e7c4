#!/bin/bash
# Bug: A missing `fsync` gets the wrong cause, file and advice if the script concatenates the path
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

check=(check -q --model ext4-writeback)
sed 's|"/steps/step-" + str(step) + ".dat"|"/steps/step-%d.dat" % step|' "$input_directory/rotate.star" >formatted.star
sed 's/save(io, 1, False)/save(io, 1, True)/' "$input_directory/rotate.star" >synced.star
require_status 0 "control: the script with the fsync" "${check[@]}" synced.star
require_status 1 "control: the formatted path" "${check[@]}" formatted.star
grep -q 'Fix (tested) .*io.fsync(file)' output.txt || fail_setup "control: the formatted path has no tested fsync"
require_status 1 "the concatenated path" "${check[@]}" "$input_directory/rotate.star"
grep -E '^  [0-9a-f]{12}|Files|Cause|Fix' output.txt
grep -q 'no sync removes it' output.txt && report_bug "the report says that no sync removes a failure that one fsync removes"
grep -q 'Files .*step-1.dat' output.txt || report_bug "Files omits the damaged /steps/step-1.dat"
report_success "the finding names the unsynced file"
