#!/bin/bash
# Bug: The `*` that stands for a list of numbers accepts a new bug in another file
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

# run_commits DAY_COUNT accepts the finding of the first version, and then removes the fsync of /out/restart.
run_commits() {
	rm -rf first second witnesses && mkdir first second
	sed "s/^DAYS = \(.*\)/DAYS = \1[:$1]/" "$input_directory/output.star" >first/output.star
	grep -v 'io.fsync(file)' first/output.star >second/output.star
	require_status 1 "the first version" check -q first --json --witness-directory witnesses
	mv output.txt baseline.jsonl
	grep -q /out/restart baseline.jsonl && fail_setup "the first version damages /out/restart"
	require_status 0 "accept" accept witnesses/*.witness --reason 'The means can be computed again.'
	tee risks.txt <output.txt
	require_status 0 "the first version with its rules" check -q first --accepted-risks risks.txt
	run_crashcut check -q second --accepted-risks risks.txt >output.txt
	risks_status=$?
	grep -E '^[A-Z]|^  [0-9a-f]{12}' output.txt
	run_crashcut check -q second --baseline baseline.jsonl --fail-on new >output.txt
	baseline_status=$?
}
run_commits 8
[ "$risks_status $baseline_status" = "1 1" ] || fail_setup "control with 8 files: the statuses are $risks_status and $baseline_status, expected 1"
run_commits 18
[ "$risks_status $baseline_status" = "1 1" ] && report_success "the loss of /out/restart is neither accepted nor known"
report_bug "the new loss of /out/restart has the status $risks_status with --accepted-risks, and $baseline_status with --fail-on new"
