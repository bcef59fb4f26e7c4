#!/bin/bash
# Bug: Long units hold all slots of a batch, and its short jobs do not start until a unit timeout
# exclusive
# Exit status: 1 while the bug shows, 0 if all short jobs end within 80 s, 2 if the set-up or the control fails.
set -u
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
export TMPDIR=$work_directory CRASHCUT_CONFIG=$work_directory/client.json
first_port=${FIRST_PORT:-$((28100 + RANDOM % 290 * 3))}

exit_for_setup() {
	echo "SETUP FAILED: $1"
	exit 2
}

# start_cluster starts one coordinator and two workers with one slot each. All limits have their defaults.
start_cluster() {
	crashcut cluster init --coordinators "127.0.0.1:$first_port" --output-directory credentials >/dev/null &&
		crashcut cluster issue ada --authority credentials/authority.json --output client.json >/dev/null ||
		exit_for_setup "cluster init or cluster issue failed"
	crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator \
		--address "127.0.0.1:$first_port" --founding-token credentials/founding-token 2>coordinator.log &
	process_ids+=($!)
	for index in 1 2; do
		crashcut worker --credentials credentials/worker.json --data-directory "worker$index" --name "worker$index" \
			--slots 1 --drain-timeout 1s --address "127.0.0.1:$((first_port + index))" 2>"worker$index.log" &
		process_ids+=($!)
	done
}

# write_workloads writes copies of a script. Arguments: the directory, the script's name, and one SEED per copy.
write_workloads() {
	mkdir -p "$1"
	for seed in "${@:3}"; do
		sed "s/^SEED = .*/SEED = $seed/" "$case_directory/$2.star" >"$1/$2$seed.star"
	done
}

# count_short_jobs submits a directory as one batch, and prints how many of its 4 short jobs end within a timeout in seconds.
count_short_jobs() {
	timeout 300 crashcut submit "$1" --batch "$1" --detach >/dev/null 2>>errors.txt || return
	local deadline=$((SECONDS + $2)) count=0
	while [ "$count" -lt 4 ] && [ "$SECONDS" -lt "$deadline" ]; do
		sleep 1
		count=$(timeout 10 crashcut status --batch "$1" 2>>errors.txt | grep -c ' short.* complete ')
	done
	echo "$count"
}

write_workloads control short 1 2 3 4
write_workloads night short 5 6 7 8
write_workloads night long 1 2
start_cluster
count=$(count_short_jobs control 300)
[ "$count" = 4 ] || exit_for_setup "${count:-0} of 4 short jobs of the control are complete after 300 s"
# The long units take minutes, so no load hides the bug. A long unit yields after 40 s, and times out after 180 s.
count=$(count_short_jobs night 80)
[ -n "$count" ] || exit_for_setup "the batch was not accepted"
if [ "$count" = 4 ]; then
	echo "OK: all 4 short jobs are complete"
	exit 0
fi
echo "BUG: $count of 4 short jobs are complete after 80 s beside 2 long jobs, expected 4 as in the control"
exit 1
