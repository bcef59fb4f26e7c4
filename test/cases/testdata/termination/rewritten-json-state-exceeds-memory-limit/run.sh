#!/bin/bash
# Bug: A `restart` that reads a JSON state of 24 entries and writes it back kills its unit, and the job is `incomplete`
# Exit status: 1 while the bug shows, 0 if state.star passes, 2 if the set-up or the control fails.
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

# submit_workload prints the job's status and verdict. Arguments: the workload, and the timeout in seconds.
submit_workload() {
	timeout "$2" crashcut submit "$1" --quiet --json >report.json 2>errors.txt
	grep -o '"status":"[a-z]*","verdict":"[a-z]*"' report.json | head -1 | cut -d'"' -f4,8 | tr '"' ' '
}

cp "$case_directory/state.star" . || exit_for_setup "state.star is missing"
sed 's/^STEP_COUNT = .*/STEP_COUNT = 8/' state.star >control.star
start_cluster
result=$(submit_workload control.star 300)
[ "$result" = "complete passed" ] || exit_for_setup "the control is '$result', expected 'complete passed'"
result=$(submit_workload state.star 570)
if [ "$result" = "complete passed" ]; then
	echo "OK: state.star is '$result'"
	exit 0
fi
grep -o '"error":"[^"]*"' report.json
echo "BUG: state.star is '${result:-unfinished}', expected 'complete passed' as for the control"
exit 1
