#!/usr/bin/env bash
# Prints how many whole images the explicit engine judges per core-second: on the two 30-call workloads
# beside this script, and on the `sqlite OFF` example with /bin/true as its checker (needs sqlite3).
# The time is user plus system time of `crashcut check` and all its children. Recording is not timed.
# Usage: run.sh BIN_DIRECTORY
set -euo pipefail
source_directory=$(dirname "$(realpath "$0")")
PATH=$(realpath "${1:?usage: run.sh BIN_DIRECTORY}"):$PATH
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
crashcut record "$source_directory" --output-directory "$directory" >/dev/null
"$source_directory/../../examples/programs/record.sh" sqlite OFF "$directory/checker.trace" --checker /bin/true >/dev/null

# Checks the trace named $1. Findings and unexplorable states are not errors.
check_trace() {
	crashcut check "$directory/$1.trace" --engine explicit --state-budget 100000 --parallelism 6 --json --quiet || [[ $? == [13] ]]
}

TIMEFORMAT='%U %S'
for name in checker unsynced synced; do
	if ! { time check_trace "$name" >"$directory/report.json"; } 2>"$directory/log"; then
		cat "$directory/log" >&2
		exit 1
	fi
	image_count=$(grep -oP '"replay_count":\K[0-9]+' "$directory/report.json")
	tail -n 1 "$directory/log" | awk -v name="$name" -v count="$image_count" \
		'{ printf "%s: %d images in %.1f core-seconds, %.0f per core-second\n", name, count, $1 + $2, count / ($1 + $2) }'
done
