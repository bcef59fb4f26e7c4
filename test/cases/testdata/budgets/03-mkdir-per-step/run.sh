#!/bin/bash
# If all ranks attempt the mkdir of each step, each step must add fewer than 40 retained or judged races. Otherwise 40 steps are UNKNOWN.
directory=$(mktemp -d) || exit 2
trap 'rm -rf "$directory"' EXIT
count_races() {
	sed "s/^step_count = .*/step_count = $1/" "$(dirname "$0")/workload.star" >"$directory/job.star"
	crashcut check --quiet -j 2 "$directory/job.star" >"$directory/report" &&
		awk '/recorded schedules and placements|further races that the recorder/ { sum += $NF } END { print sum; exit !sum }' "$directory/report"
}
short_count=$(count_races 3) && long_count=$(count_races 6) || exit 2
echo "3 steps: $short_count races; 6 steps: $long_count"
((long_count < short_count + 3 * 40))
