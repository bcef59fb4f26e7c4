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

run_check --model ext4-writeback --seed 3 "$case_directory/workload.star"
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
run_check --model ext4-writeback "$case_directory/workload.star"
case $exit_status in
0) echo "BUG: a broken workload passes"; exit 1 ;;
1 | 2 | 3 | 5) echo "OK: the job did not pass"; exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
