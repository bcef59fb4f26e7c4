#!/usr/bin/env bash
# Starts a cluster, judges a workload with a bug, its fixed twin and a checkpoint, replays the bug, and cleans up.
# Usage: demo.sh BIN_DIRECTORY [SUBMIT_FLAG...]
set -euo pipefail
PATH=$(realpath "$1"):$PATH
shift
examples=$(dirname "$(realpath "$0")")
directory=$(mktemp -d)
cd "$directory"

export CRASHCUT_CONFIG=cluster/client.json
trap 'kill "$cluster_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

# Returns when the cluster is ready, or with status 1 when it has exited.
start_cluster() {
	crashcut cluster up --coordinators 3 --workers 4 --data-directory cluster "$@" >cluster.log 2>&1 &
	cluster_pid=$!
	until [ -e "$CRASHCUT_CONFIG" ]; do
		kill -0 "$cluster_pid" 2>/dev/null || return 1
		sleep 0.1
	done
}

if ! start_cluster && grep -q -e --disable-sandbox cluster.log; then
	echo "This machine cannot start a sandbox. The demo runs only this repository's code, so it continues without one."
	start_cluster --disable-sandbox || true
fi
[ -e "$CRASHCUT_CONFIG" ] || { cat cluster.log; exit 1; }

# Prints and runs a command that has to end with the exit status $1.
run_step() {
	local expected=$1 actual=0
	shift
	printf '\n$ %s\n' "${*//$examples/examples}"
	"$@" || actual=$?
	[ "$actual" = "$expected" ] || { echo "exit status $actual, expected $expected" >&2; exit 1; }
}

run_step 1 crashcut submit "$examples/restart_unsynced.star" --witness-directory witnesses "$@"
run_step 1 crashcut replay witnesses/*.witness
run_step 0 crashcut submit "$examples/restart_fixed.star" "$examples/checkpoint.star" "$@"
