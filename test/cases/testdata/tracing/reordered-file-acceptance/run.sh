#!/bin/bash
# An accepted loss of one file must not accept the loss of another.
# requires: strace python3
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || { echo "HARNESS FAILURE: mktemp failed"; exit 2; }
trap 'rm -rf "$work_directory"' EXIT
fail_harness() { echo "HARNESS FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
run_crashcut() { timeout "${COMMAND_TIMEOUT:-120}" crashcut "$@" 2>>"$work_directory/stderr.log"; }
unset CRASHCUT_CONFIG
cd "$work_directory" || fail_harness "cannot enter $work_directory"

# Usage: trace_variant NAME SYNCED_FILE...
trace_variant() {
	local name=$1; shift
	mkdir -p data "$name"; echo old >data/so2.nc; echo old >data/so4.nc
	run_crashcut trace --stripefs disk=data --checker "$input_directory/check.star" --output "$name/model.trace" -- python3 "$input_directory/model.py" "$@" >/dev/null || fail_harness "trace failed"
}
trace_variant accepted so4.nc so2.nc; trace_variant other so2.nc so4.nc; trace_variant control so2.nc so4.nc so4.nc
run_crashcut check -q accepted/model.trace >first.txt; grep -E 'Acceptance ID|Files' first.txt
awk '/Acceptance ID/ { print $3, "2099-01-01 so4.nc is scratch output"; exit }' first.txt >risks.txt
run_crashcut check -q accepted/model.trace --accepted-risks risks.txt >/dev/null || fail_harness "the entry does not accept its own finding"
run_crashcut check -q control/model.trace --accepted-risks risks.txt >/dev/null; [ $? = 1 ] || fail_harness "the control did not fail"
run_crashcut check -q other/model.trace | grep -E 'Acceptance ID|Files'
run_crashcut check -q other/model.trace --accepted-risks risks.txt >/dev/null && report_bug "the entry for the loss of so4.nc accepts a changed program that loses so2.nc (status 0)"
report_success "the other bug fails the run"
