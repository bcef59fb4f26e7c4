#!/bin/bash
# A checker that reports a missing required module must give no finding.
# requires: python3
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || { echo "HARNESS FAILURE: mktemp failed"; exit 2; }
trap 'rm -rf "$work_directory"' EXIT
fail_harness() { echo "HARNESS FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
run_crashcut() { timeout "${COMMAND_TIMEOUT:-120}" crashcut "$@" 2>>"$work_directory/stderr.log"; }
unset CRASHCUT_CONFIG
cd "$work_directory" || fail_harness "cannot enter $work_directory"

check_command() {
	rm -rf job; mkdir -p job/data; cd job; echo old >data/a; echo old >data/b
	run_crashcut trace --stripefs disk=data --checker "$input_directory/check.star" --output model.trace -- "$@" >/dev/null || fail_harness "trace failed"
	run_crashcut check -q model.trace >report.txt; local status=$?; echo "${*: -1}: $(head -1 report.txt)"; cd ..; return $status
}
mkdir data; echo old >data/a
run_crashcut trace --server disk=data --checker "$input_directory/check.py" --output model.trace -- bash -c 'echo new 1<>data/a; sync data/a; echo saved' >/dev/null || fail_harness "trace failed"
run_crashcut check -q model.trace >/dev/null; [ $? = 1 ] && report_bug "a missing module gives a finding for a correct program"
report_success "no finding"
