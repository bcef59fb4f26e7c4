#!/bin/bash
# Bug: The coverage names a finding ID that no finding has
# requires: python3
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

command -v python3 >/dev/null || fail_setup "python3 is not on PATH"
cp -r "$input_directory/lib" "$input_directory/snapshot.star" "$input_directory/control.star" .

# read_coverage_ids SCRIPT sets id_count to the number of finding IDs in the coverage, and unknown_ids to those without a finding.
read_coverage_ids() {
	require_status 1 "$1" check -q --skip-fix-tests --json "$1"
	python3 - >ids.txt <<'END' || fail_setup "$1: the JSON report is invalid"
import json, re
report = json.load(open("output.txt"))
items = [item for entry in report["coverage"] for item in entry.get("items", [])]
coverage_ids = {item for item in items if re.fullmatch("[0-9a-f]{12}", item)}
print(len(coverage_ids), *sorted(coverage_ids - {finding["id"] for finding in report["findings"]}))
END
	read -r id_count unknown_ids <ids.txt
}

read_coverage_ids control.star
[ "$id_count" -gt 0 ] && [ -z "$unknown_ids" ] || fail_setup "the control's coverage has $id_count IDs; without a finding: '$unknown_ids'"
read_coverage_ids snapshot.star
[ -z "$unknown_ids" ] || report_bug "the coverage names $unknown_ids, which is the ID of no finding"
report_success "each finding ID in the coverage belongs to a finding"
