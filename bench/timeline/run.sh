#!/usr/bin/env bash
# Submits a new coordinated night to three coordinators and one worker per core, prints its timeline, and verifies its reports.
#
#   bench/timeline/run.sh PROGRAM_DIRECTORY SEED [GENERATOR_FLAG...]
#
# PROGRAM_DIRECTORY has the crashcut and stripefs to measure. Nothing else should run on the machine.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
PATH=$(realpath "$1"):$PATH
directory=$(mktemp -d)
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT
go build -C "$root" -o "$directory/" ./bench/timeline ./bench/night/cmd/night
cd "$directory"
./night generate --coordinated --seed "${@:2}" workloads >/dev/null
crashcut cluster up --coordinators 3 --workers 0 --data-directory cluster >/dev/null 2>&1 &
export CRASHCUT_CONFIG=$directory/cluster/client.json
until [ -e "$CRASHCUT_CONFIG" ]; do
	kill -0 $!
	sleep 0.1
done
mkdir logs
for index in $(seq "$(nproc)"); do
	GOMAXPROCS=1 crashcut worker --credentials "$(find cluster -name worker.json)" --data-directory "worker$index" --name "worker$index" \
		--slots 1 --drain-timeout 1ms --verbose 2>"logs/worker$index.log" &
done
until [ "$(crashcut nodes | grep -c '^worker[0-9]')" = "$(nproc)" ]; do sleep 0.1; done
./timeline logs sh -c 'crashcut submit workloads --batch night --json --quiet | tee reports.jsonl'
./night verify workloads/manifest.json reports.jsonl | tail -n 3
