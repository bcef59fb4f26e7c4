#!/bin/bash
# Bug: A correct bounded poll is `FAILED` if the rank reads an unrelated path after its timeout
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

cp "$input_directory/failed_call.star" "$input_directory/explicit_fail.star" .
for name in failed_call explicit_fail; do
	grep -v /unrelated $name.star >control.star
	require_status 0 "$name.star without the read of /unrelated" check -q control.star
done

require_status 0 explicit_fail.star check -q explicit_fail.star
head -1 output.txt
run_crashcut check -q failed_call.star
grep -E '^(PASSED|FAILED)|^ +Damage ' output.txt
[ "$exit_status" = 1 ] && grep -q '/ready: no such file' output.txt &&
	report_bug "the failed read of /ready after its timeout is a finding, because a read of /unrelated precedes it"
[ "$exit_status" = 0 ] || fail_setup "failed_call.star: exit status $exit_status, expected 0 or 1"
report_success "the failed read of /ready is a timeout, and the job passes"
