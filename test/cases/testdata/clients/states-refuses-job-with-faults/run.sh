#!/bin/bash
# Bug: `states` fails for every job with `--faults`, and blames the build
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

script=$input_directory/ignored_error.star
require_status 0 "control: states without faults" states "$script" --verdict passed --limit 1
require_status 1 "check with faults" check -q "$script" --faults io-error
head -1 output.txt
: >stderr.log
run_crashcut states "$script" --faults io-error --verdict failed --limit 1 --witness-directory witnesses >output.txt
status=$?
tail -1 stderr.log
[ $status = 0 ] || report_bug "states exits with $status for a complete job with faults"
run_crashcut replay witnesses/*.witness >output.txt
[ $? = 1 ] || report_bug "the listed state does not fail in replay"
report_success "states lists a failed state of a job with faults"
