#!/bin/bash
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the harness fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || { echo "HARNESS FAILURE: mktemp failed"; exit 2; }
process_ids=()
clean_up() { for process_id in "${process_ids[@]}"; do kill "$process_id" 2>/dev/null; done; wait; rm -rf "$work_directory"; }
trap clean_up EXIT
fail_harness() { echo "HARNESS FAILURE: $*"; exit 2; }
report_bug() { echo "BUG: $*"; exit 1; }
report_success() { echo "OK: $*"; exit 0; }
run_crashcut() { timeout "${COMMAND_TIMEOUT:-120}" crashcut "$@" 2>>"$work_directory/stderr.log"; }
unset CRASHCUT_CONFIG
cd "$work_directory" || fail_harness "cannot enter $work_directory"

[ -d "$SOURCE_DIRECTORY/test/mutants" ] || fail_harness "SOURCE_DIRECTORY is not a checkout"
(cd "$SOURCE_DIRECTORY" && timeout 900 go run ./test/mutants/cmd/mutants build "$work_directory" one-server-skips-fsync overwrite-stays-clean) || fail_harness "the targets did not build"
run_crashcut check -q "$input_directory/overwrite.star" >/dev/null || fail_harness "control: the unchanged stripefs does not pass"
run_crashcut check -q "$input_directory/overwrite.star" --target ./one-server-skips-fsync >first.txt; [ $? = 1 ] || fail_harness "the first bug is not found"
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" "$input_directory/overwrite.star" --target ./one-server-skips-fsync >risks.txt || exit 2
run_crashcut check -q "$input_directory/overwrite.star" --target ./one-server-skips-fsync --seed 5 --accepted-risks risks.txt >/dev/null || report_bug "another seed is not accepted"
{ cat one-server-skips-fsync; echo; } >rebuilt && chmod +x rebuilt
run_crashcut check -q "$input_directory/overwrite.star" --target ./rebuilt --accepted-risks risks.txt >/dev/null || report_bug "another build with the same bug is not accepted"
run_crashcut check -q "$input_directory/overwrite.star" --target ./overwrite-stays-clean >/dev/null; [ $? = 1 ] || fail_harness "the second bug is not found"
run_crashcut check -q "$input_directory/overwrite.star" --target ./overwrite-stays-clean --accepted-risks risks.txt >second.txt; status=$?
grep -E '^[A-Z]|^  [0-9a-f]{12}|Crash' first.txt second.txt
[ $status = 0 ] && report_bug "accepting the finding of one storage bug gives status 0 for another"
[ $status = 1 ] || fail_harness "check exited with $status"
report_success "the second bug fails the run"
