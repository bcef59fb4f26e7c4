#!/bin/bash
# Bug: `verify` of a witness from `states` says `fixed` for a check that asserts nothing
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

cp "$SOURCE_DIRECTORY/examples/restart_unsynced.star" restart.star || fail_setup "SOURCE_DIRECTORY is not a checkout"
sed 's/io\.expect(.*/pass/' restart.star >weakened.star
{ cat "$(command -v stripefs)"; echo; } >rebuilt && chmod +x rebuilt # The same code with another hash.
require_status 1 "check" check -q restart.star --witness-directory of-check
require_status 0 "states" states restart.star --verdict failed --limit 1 --witness-directory of-states
require_status 1 "replay of the listed state" replay of-states/*.witness
require_status 3 "control: the finding's witness" verify -q of-check/*.witness --workload weakened.star
require_status 3 "control: the finding's witness on another build" verify -q of-check/*.witness --workload weakened.star --target ./rebuilt
tail -1 output.txt
run_crashcut verify -q of-states/*.witness --workload weakened.star >output.txt
same_status=$?
tail -1 output.txt
run_crashcut verify -q of-states/*.witness --workload weakened.star --target ./rebuilt >output.txt
other_status=$?
conclusion=$(tail -1 output.txt)
echo "$conclusion"
if [ $same_status = 0 ] || [ $other_status = 0 ] || [[ $conclusion == fixed* ]]; then
	report_bug "verify of a weakened check exits with $same_status, and on another build with $other_status (${conclusion%%:*})"
fi
report_success "verify of a weakened check exits with $same_status and $other_status"
