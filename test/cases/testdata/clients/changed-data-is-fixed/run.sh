#!/bin/bash
# Bug: An unchanged bug is `fixed` if the script writes other bytes and has one more sync anywhere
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

mkdir first second control
cp "$input_directory/commit.star" first
# The second version writes another format number, which the check skips, and syncs the directory. /state is still unsynced.
write_version() { sed "s/0, \"format=1\")\$/0, \"$1\")/; s|^    io.close(marker)|&\n    io.fsync_dir(\"/\")|" first/commit.star >"$2"; }
write_version format=2 second/commit.star
write_version format=20 control/commit.star
require_status 1 "the first version" check -q first --json --witness-directory witnesses
mv output.txt baseline.jsonl
sed 's/format=1/format=2/' second/commit.star >adapted.star
require_status 1 "control: the second version with an adapted check still has the bug" check -q adapted.star
run_crashcut verify -q witnesses/*.witness --workload control/commit.star | tail -1 | grep '^absent' ||
	fail_setup "control: a marker of another length is not absent"
conclusion=$(run_crashcut verify -q witnesses/*.witness --workload second/commit.star | tail -1)
echo "$conclusion"
require_status 0 "the comparison" check -q second --baseline baseline.jsonl
grep -E '^  [0-9a-f]{12}' output.txt
if [[ $conclusion == fixed* ]] || grep -q 'application, fixed' output.txt; then report_bug "an unchanged bug is fixed"; fi
report_success "a version that writes other data is not fixed"
