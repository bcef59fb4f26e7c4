#!/usr/bin/env bash
# Judges every state of skewed.star, in which one subtree has 128 times the states of each of the 31 others, with
# the explicit engine. BIN_DIRECTORY holds crashcut and stripefs.
#
#   run.sh BIN_DIRECTORY weights   print the states and the work of the heavy subtree and of a light one
#   run.sh BIN_DIRECTORY check     print the time of `crashcut check` against its work divided by the cores
set -euo pipefail
if [[ $# != 2 || ! $2 =~ ^(weights|check)$ ]]; then
	sed -n '2,6p' "$0" >&2
	exit 2
fi
workload=$(dirname "$(realpath "$0")")/skewed.star
PATH=$(realpath "$1"):$PATH
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
engine_flags=(--engine explicit --state-budget 10000000)
crashcut record "$workload" --output-directory "$directory" >/dev/null

# Prints the states and the core-seconds of the trace named $1. It fails unless all states pass.
measure_work() {
	crashcut check "$directory/$1.trace" "${engine_flags[@]}" --json --quiet |
		grep -oP '"(total":"|cpu_seconds":)\K[0-9.]+' | paste -s
}

case $2 in
weights)
	sed 's/^heavy_step = .*/heavy_step = None/' "$workload" >"$directory/uniform.star"
	crashcut record "$directory/uniform.star" --output-directory "$directory" >/dev/null
	{ measure_work uniform && measure_work skewed; } | paste -s | awk '{
		light_states = ($1 - 1) / 32; heavy_states = $3 - 1 - 31 * light_states
		light_work = $2 / 32; heavy_work = $4 - 31 * light_work
		printf "light: %d states, %.1f core-seconds; heavy: %d states, %.0f core-seconds\n", light_states, light_work, heavy_states, heavy_work
		printf "the heavy subtree has %.0f times the states and %.0f times the work\n", heavy_states / light_states, heavy_work / light_work }'
	;;
check)
	start_time=$EPOCHREALTIME
	work=$(measure_work skewed)
	echo "$work $start_time $EPOCHREALTIME $(nproc)" | awk '{
		printf "%d states, %.0f core-seconds, %.1f s\n", $1, $2, $4 - $3
		printf "skew: check took %.2f times its work divided by %d cores\n", ($4 - $3) * $5 / $2, $5 }'
	;;
esac
