#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
# requires: python3
input_directory=$(cd "$(dirname "$0")" && pwd)
fail_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || fail_harness mktemp
trap 'rm -rf "$work_directory"' EXIT
command -v crashcut stripefs >/dev/null && cp "$input_directory"/*.star "$work_directory" && cd "$work_directory" || fail_harness "programs or inputs are missing"
# measure_memory prints the peak resident size in MiB of the largest process of a passing job.
measure_memory() {
    python3 -c 'import resource, subprocess, sys
subprocess.run(["timeout", "200", "crashcut", "check", "--quiet", "-j", "4", sys.argv[1]], stdout=sys.stderr, check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)' "$1"
}
control_size=$(measure_memory control.star) && [ "$control_size" -lt 900 ] || fail_harness "the control fails or needs $control_size MiB"
workload_size=$(measure_memory workload.star) || fail_harness "the workload does not pass"
echo "control: $control_size MiB; workload: $workload_size MiB"
[ "$workload_size" -lt 900 ] || { echo "BUG: 13 written bytes need $workload_size MiB"; exit 1; }
