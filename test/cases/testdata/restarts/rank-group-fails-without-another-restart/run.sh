#!/bin/bash
# Bug: A group of ranks fails because it omits the restart of a rank on which it depends
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cp "$case_directory"/*.star "$work_directory" && cd "$work_directory" || exit 2

# require_verdict SCRIPT VERDICT EXIT_STATUS exits with EXIT_STATUS unless SCRIPT has VERDICT.
require_verdict() {
	crashcut check --quiet -j 2 --skip-fix-tests "$1" >report.txt
	grep -q "^$2 " report.txt || { echo "expected $2:"; head -n 2 report.txt; exit "$3"; }
}

require_verdict shared_file.star PASSED 1
require_verdict regenerated_inputs.star PASSED 1
require_verdict stale_directories.star PASSED 1
require_verdict missing_sync.star FAILED 1
