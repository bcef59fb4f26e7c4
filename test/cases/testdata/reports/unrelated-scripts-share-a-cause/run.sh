#!/bin/bash
# Bug: Bugs of unrelated scripts share a cause ID, so a new bug is `known` and passes `--fail-on new`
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

mkdir baseline current control
cp "$input_directory/juicefs_reported.star" baseline/juicefs.star
cp "$input_directory/juicefs_upstream.star" current/juicefs.star
cp "$input_directory/mpas.star" current/mpas.star
cp current/juicefs.star control/
sed -E 's/\bfile\b/handle/g' current/mpas.star >control/mpas.star

require_status 1 "the baseline" check -q baseline --json
mv output.txt baseline.jsonl
require_status 1 "the control with the variable name handle" check -q control --baseline baseline.jsonl --fail-on new
grep -q 'application, new' output.txt || fail_setup "the control has no new finding"

run_crashcut check -q current --baseline baseline.jsonl --fail-on new
grep -E '^  [0-9a-f]{12} ' output.txt
[ "$exit_status" = 0 ] && grep -q 'application, known' output.txt &&
	report_bug "the finding of mpas.star is known from juicefs.star, and --fail-on new exits with 0"
[ "$exit_status" = 1 ] && grep -q 'application, new' output.txt || fail_setup "no known or new finding; exit status $exit_status"
report_success "the finding of mpas.star is new, and --fail-on new exits with 1"
