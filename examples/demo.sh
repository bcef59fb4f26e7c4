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

crashcut cluster up --coordinators 3 --workers 4 --data-directory cluster ${DISABLE_SANDBOX:+--disable-sandbox} >cluster.log 2>&1 &
cluster_pid=$!
until [ -e "$CRASHCUT_CONFIG" ]; do
	if ! kill -0 "$cluster_pid" 2>/dev/null; then
		cat cluster.log
		echo "The cluster did not start. To pass --disable-sandbox, set DISABLE_SANDBOX=1."
		exit 1
	fi
	sleep 0.1
done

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
