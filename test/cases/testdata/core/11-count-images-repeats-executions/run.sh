#!/usr/bin/env bash
# Exit status: 1 if the bug shows, 0 if the product is right, 2 if the set-up fails.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
command -v crashcut >/dev/null && command -v stripefs >/dev/null || abort_harness "crashcut or stripefs is not on PATH"
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter the work directory"

# run_check ARGUMENT... prints the start of the report and sets exit_status.
run_check() {
	echo "--- crashcut check $*"
	timeout 300 crashcut check -q -j 3 "$@" >report.txt 2>&1
	exit_status=$?
	grep -v '^target: ' report.txt | head -n 16 | cut -c 1-220
}

crashcut record --executions 1 --output-directory one "$case_directory/workload.star" &&
	crashcut record --output-directory default "$case_directory/workload.star" || abort_harness "cannot record"
[ "$(crashcut count --images one/workload.trace)" = 4 ] || abort_harness "the control does not have 4 images"
image_count=$(crashcut count --images default/workload.trace) || abort_harness "count failed"
echo "images: $image_count, expected 4"
[ "$image_count" = 4 ]
