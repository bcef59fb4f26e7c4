#!/bin/bash
# Bug: The second call of an atomicity belongs to the next checkpoint
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
work_directory=$(mktemp -d) && cd "$work_directory" || fail_setup "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
command -v crashcut >/dev/null && command -v stripefs >/dev/null || fail_setup "crashcut or stripefs is not on PATH"
# run_crashcut ARGUMENT... writes the standard output to output.txt, and sets exit_status.
run_crashcut() {
	timeout 300 crashcut "$@" >output.txt 2>>stderr.log
	exit_status=$?
}
# require_status EXPECTED_STATUS DESCRIPTION ARGUMENT... is run_crashcut, but ends the script on another exit status.
require_status() {
	run_crashcut "${@:3}"
	[ "$exit_status" = "$1" ] || fail_setup "$2: exit status $exit_status, expected $1"
}

cp -r "$input_directory/lib" "$input_directory/checkpoints.star" .
sed 's/^ranks = 4$/ranks = 1/' checkpoints.star >control.star

# read_steps SCRIPT sets damaged_step, first_step and second_step to the checkpoint numbers in Damage and Cause.
read_steps() {
	require_status 1 "$1" check -q --skip-fix-tests "$1"
	sed -nE '/^  [0-9a-f]{12} /,/Failed states/p' output.txt | grep -E '^ +(Damage|first|second) ' | head -3 >finding.txt
	read -r damaged_step first_step second_step < <(sed -nE 's/.*checkpoint-([0-9]+).*/\1/p' finding.txt | xargs)
	[ -n "$second_step" ] || fail_setup "$1: Damage and Cause do not name three checkpoint paths"
}
has_one_step() { [ "$first_step" = "$damaged_step" ] && [ "$second_step" = "$damaged_step" ]; }

read_steps control.star
has_one_step || fail_setup "the control with 1 rank names the steps $damaged_step, $first_step and $second_step"
read_steps checkpoints.star
cat finding.txt
has_one_step || report_bug "Damage is in checkpoint-$damaged_step, but Cause names checkpoint-$first_step and checkpoint-$second_step"
report_success "Damage and both calls of Cause name checkpoint-$damaged_step"
