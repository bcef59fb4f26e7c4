#!/usr/bin/env bash
# Submits the traces of a night to three coordinators and one worker per core, prints its timeline, and writes REPORT_FILE.
#
#   bench/traced/timeline.sh TRACE_DIRECTORY ENVIRONMENT REPORT_FILE [-- COORDINATOR_FLAG...]
#
# PATH has crashcut, stripefs and ENVIRONMENT/bin. TIMEOUT limits the night. Nothing else should run on the machine.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
trace_directory=$(realpath "$1")
environment=$(realpath "$2")
report_path=$(realpath "$3")
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
go build -C "$root" -o "$directory/" ./bench/timeline
cd "$directory"
crashcut cluster up --coordinators 3 --workers 0 --data-directory cluster "${@:4}" >/dev/null &
export CRASHCUT_CONFIG=$directory/cluster/client.json
until [ -e "$CRASHCUT_CONFIG" ]; do
	kill -0 $!
	sleep 0.1
done
mkdir logs
for index in $(seq "$(nproc)"); do
	GOMAXPROCS=1 crashcut worker --credentials cluster/credentials/worker.json --data-directory "worker$index" --name "worker$index" \
		--slots 1 --drain-timeout 1ms --sandbox-read "$environment" --verbose 2>"logs/worker$index.log" &
done
until [ "$(crashcut nodes | grep -c '^worker[0-9]')" = "$(nproc)" ]; do sleep 0.1; done
./timeline logs sh -c 'crashcut submit "$1" --batch night --json --quiet --timeout "$2" | tee "$3"' sh "$trace_directory" "${TIMEOUT:-1h}" "$report_path"
