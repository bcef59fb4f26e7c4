# Sourced by a script that has set root to the checkout. It enters a temporary directory with the program timeline, and starts three
# coordinators and a one-slot worker per core, which log to logs/ and end with the script.
# COORDINATOR_FLAGS and WORKER_FLAGS are further flags, separated by spaces.
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
go build -C "$root" -o "$directory/" ./bench/timeline
cd "$directory"
crashcut cluster up --coordinators 3 --workers 0 --data-directory cluster -- ${COORDINATOR_FLAGS:-} >/dev/null 2>cluster.log &
export CRASHCUT_CONFIG=$directory/cluster/client.json
until [ -e "$CRASHCUT_CONFIG" ]; do
	kill -0 $! || { cat cluster.log >&2 && exit 1; }
	sleep 0.1
done
mkdir logs
for index in $(seq "$(nproc)"); do
	GOMAXPROCS=1 crashcut worker --credentials cluster/credentials/worker.json --data-directory "worker$index" --name "worker$index" \
		--slots 1 --drain-timeout 1ms --verbose ${WORKER_FLAGS:-} 2>"logs/worker$index.log" &
done
until [ "$(crashcut nodes | grep -c '^worker[0-9]')" = "$(nproc)" ]; do sleep 0.1; done
