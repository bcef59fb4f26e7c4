#!/usr/bin/env bash
# Reproduces the one-machine figures of docs/performance.md. Run `make build` first.
#
#   bench/machine.sh prepare DIRECTORY [SEED]   generate a night, with any further flags, and time its recording
#   bench/machine.sh check DIRECTORY            judge the night with `crashcut check`, and verify the reports
#   bench/machine.sh cluster DIRECTORY          the same on a new local cluster, then resubmit it unchanged
#   bench/machine.sh sizes DIRECTORY            record and check each workload of bench/sizes (needs GNU time)
set -euo pipefail
root=$(dirname "$(realpath "$0")")/..
PATH=$root/bin:$PATH
mkdir -p "$2"
directory=$(realpath "$2")

# Runs a command and prints its times after a label. Findings and unexplorable states are not errors.
time_command() {
	local TIMEFORMAT="$1: %R s wall, %U s user, %S s system"
	shift
	time "$@" || [[ $? == [13] ]]
}

verify_reports() { "$directory/night" verify "$directory/workloads/manifest.json" "$directory/reports.jsonl"; }

case $1 in
prepare)
	go build -C "$root" -o "$directory/night" ./bench/night/cmd/night
	"$directory/night" generate --seed "${3:-1}" "${@:4}" "$directory/workloads"
	time_command record crashcut record "$directory/workloads" --output-directory "$directory/traces" >/dev/null
	;;
check)
	time_command check crashcut check "$directory/traces" --json --quiet >"$directory/reports.jsonl"
	verify_reports
	;;
cluster)
	rm -rf "$directory/cluster"
	crashcut cluster up --coordinators 3 --workers "$(nproc)" --data-directory "$directory/cluster" >/dev/null &
	cluster_pid=$!
	trap 'kill "$cluster_pid"; wait' EXIT
	export CRASHCUT_CONFIG=$directory/cluster/client.json
	until [ -e "$CRASHCUT_CONFIG" ]; do
		kill -0 "$cluster_pid"
		sleep 0.1
	done
	time_command submit crashcut submit "$directory/traces" --batch first --json --quiet >"$directory/reports.jsonl"
	verify_reports
	time_command resubmit crashcut submit "$directory/traces" --batch second --json --quiet >/dev/null
	;;
sizes)
	for workload in "$root"/bench/sizes/*.star; do
		name=$(basename "$workload" .star)
		format='%e s wall, %U s user, %S s system, largest process %M KiB'
		command time -qf "$name record: $format" crashcut record "$workload" --output-directory "$directory" 2>&1 >/dev/null | tail -n 1
		command time -qf "$name check: $format" crashcut check "$directory/$name.trace" 2>&1 | grep -E "^[A-Z]+ $name|^$name" || true
	done
	;;
*)
	sed -n '2,7p' "$0" >&2
	exit 2
	;;
esac
