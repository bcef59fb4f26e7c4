#!/usr/bin/env bash
# After an upgrade, the report of a batch says to submit its rejected input again, which clears the entry.
# requires: git go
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
mkdir source earlier
git -C "$SOURCE_DIRECTORY" archive 71c2008 | tar -x -C source || abort_harness "commit 71c2008 is not available"
(cd source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -o ../earlier/ ./cmd/...) || abort_harness "go build failed"
start_cluster earlier/crashcut
cp valid.txt first.star
echo '(' >second.star
timeout 120 earlier/crashcut submit --quiet --batch night first.star second.star >/dev/null
stop_cluster
start_cluster crashcut
cp valid.txt second.star
timeout 120 crashcut submit --quiet --batch night first.star second.star >/dev/null || abort_harness "submit failed"
crashcut report --batch night >/dev/null || { echo "BUG: report has exit status $?, expected 0"; exit 1; }
