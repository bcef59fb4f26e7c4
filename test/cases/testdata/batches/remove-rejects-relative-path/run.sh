#!/usr/bin/env bash
# remove must accept the relative path that submit has taken.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter $work_directory"

export CRASHCUT_CONFIG=$work_directory/cluster/client.json
stop_cluster() { kill "$cluster_pid"; wait "$cluster_pid"; }
# start_cluster EXECUTABLE starts a loopback cluster and sets cluster_pid.
start_cluster() {
	rm -f "$CRASHCUT_CONFIG"
	"$1" cluster up --coordinators 1 --workers 1 --data-directory cluster >>cluster.log 2>&1 &
	cluster_pid=$!
	trap 'stop_cluster; rm -rf "$work_directory"' EXIT
	for _ in $(seq 120); do
		"$1" nodes --retry-timeout 1s >/dev/null 2>&1 && return
		sleep 0.5
	done
	abort_harness "the cluster did not start"
}
cat >valid.txt <<'END'
def run(io, rank):
    io.mkdir("/d")
END
start_cluster crashcut
cp valid.txt job.star
timeout 120 crashcut submit --detach --batch night job.star || abort_harness "submit failed"
crashcut remove --batch night job.star || { echo "BUG: remove has exit status $?, expected 0"; exit 1; }
