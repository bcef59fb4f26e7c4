#!/bin/bash
# Bug: The latent finding of a job names the lines of another script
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

cp "$input_directory/ocean.star" ocean.star && cp ocean.star atmosphere.star
require_status 1 "control: one input" check -q atmosphere.star --fail-on latent --json
grep -q 'atmosphere.star:4' output.txt || fail_setup "control: the latent finding does not name its script"
require_status 1 "two inputs" check -q ocean.star atmosphere.star --fail-on latent --json
if grep '"name":"atmosphere"' output.txt | grep -o 'ocean.star:[^"]*' || grep '"name":"ocean"' output.txt | grep -o 'atmosphere.star:[^"]*'; then
	report_bug "the latent finding of one job has the lines and the fix of another script"
fi
report_success "each latent finding names its own script"
