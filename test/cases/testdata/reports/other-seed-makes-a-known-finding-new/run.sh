#!/bin/bash
# Bug: A finding of an unchanged script is `new` with another seed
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

cp -r "$input_directory/lib" "$input_directory/layers.star" .
require_status 1 "the baseline" check -q --skip-fix-tests --json layers.star
mv output.txt baseline.jsonl
require_status 0 "the control with --seed 0" check -q --skip-fix-tests layers.star --baseline baseline.jsonl --fail-on new

# The seed selects the placement, so several are tested.
new_seeds=
for seed in 1 2 3 4 5; do
	run_crashcut check -q --skip-fix-tests layers.star --seed $seed --baseline baseline.jsonl --fail-on new
	case $exit_status in
	0 | 3) grep -qE 'application, (known|undetermined)' output.txt || fail_setup "--seed $seed: no known or undetermined finding" ;;
	1)
		finding_id=$(sed -nE 's/^  ([0-9a-f]{12}) \[application, new\].*/\1/p' output.txt | head -1)
		[ -n "$finding_id" ] || fail_setup "--seed $seed: exit status 1 without a new finding"
		echo "--seed $seed: $finding_id is new; baseline findings with that ID: $(grep -c "\"id\":\"$finding_id\"" baseline.jsonl)"
		new_seeds+=" $seed"
		;;
	*) fail_setup "--seed $seed: exit status $exit_status" ;;
	esac
done
[ -z "$new_seeds" ] || report_bug "the unchanged script has a new finding and exit status 1 with the seeds$new_seeds"
report_success "no seed from 1 to 5 has a new finding"
