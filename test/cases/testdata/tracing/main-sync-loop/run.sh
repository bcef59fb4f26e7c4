#!/bin/bash
# A loop of syncs in the main thread must not starve a worker's sync.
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

trace_variant() { mkdir -p data; echo old >data/a; echo old >data/b; COMMAND_TIMEOUT=60 run_crashcut trace --stripefs disk=data --checker "$input_directory/check.star" --output model.trace -- python3 "$input_directory/model.py" "$1" >/dev/null; }
trace_variant worker || fail_harness "the control failed"
trace_variant loop || report_bug "trace does not end within 60 s"
report_success "the program is traced"
