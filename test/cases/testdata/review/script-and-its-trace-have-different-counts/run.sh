#!/bin/bash
# Bug: `check` of a script and `check` of its recorded trace give different counts
# Exits with 1 while the bug shows, with 0 if the product is right, and with 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2
exit_with_summary() { echo "$2"; exit "$1"; }
for program in crashcut stripefs timeout; do
	command -v "$program" >/dev/null || exit_with_summary 2 "SETUP: $program is not on PATH"
done
script=${SOURCE_DIRECTORY:-}/test/cases/testdata/usage/one-missing-fsync-gives-15-findings/backup.star
control=${SOURCE_DIRECTORY:-}/examples/restart_journal.star
[ -f "$script" ] && [ -f "$control" ] || exit_with_summary 2 "SETUP: SOURCE_DIRECTORY lacks backup.star or restart_journal.star"
get_states() { timeout 300 crashcut check -j 2 --quiet --skip-fix-tests --json "$1" 2>/dev/null | grep '"status":"complete"' | grep -o '"states":{[^}]*}'; }
# compare_states returns 0 if the script $1 and its trace have equal states, and 1 if not.
compare_states() {
	timeout 300 crashcut record -j 2 --output-directory traces "$1" >/dev/null 2>&1 || exit_with_summary 2 "SETUP: $(basename "$1") cannot be recorded"
	script_states=$(get_states "$1") trace_states=$(get_states "traces/$(basename "$1" .star).trace")
	[ -n "$script_states" ] && [ -n "$trace_states" ] || exit_with_summary 2 "SETUP: a job of $(basename "$1") is not complete"
	[ "$script_states" = "$trace_states" ]
}
compare_states "$control" || exit_with_summary 2 "SETUP: restart_journal.star and its trace have different states"
compare_states "$script" || { printf '%s\n' "script: $script_states" "trace:  $trace_states"; exit_with_summary 1 "BUG: backup.star and its trace have different states"; }
exit_with_summary 0 "OK: backup.star and its trace have equal states"
