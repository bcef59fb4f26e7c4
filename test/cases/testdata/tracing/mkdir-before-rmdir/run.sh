#!/bin/bash
# EEXIST from mkdir must order processes if rmdir follows it.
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
check_command python3 "$input_directory/model.py" keep || fail_harness "the control did not pass"
check_command python3 "$input_directory/model.py" rmdir || report_bug "a correct program fails because rmdir follows the EEXIST"
report_success "the correct program passes"
