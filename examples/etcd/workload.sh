#!/bin/bash
# Usage: workload.sh setup|run [ETCD_FLAG...]
# Starts three members on loopback with the data directories m1 to m3. With "run", it stores one key and prints "saved".
set -eu
phase=$1
shift
export GOMAXPROCS=1 ETCDCTL_API=3
for member in 1 2 3; do
	etcd --name "m$member" --data-dir "m$member" --heartbeat-interval 20 --election-timeout 1000 --backend-batch-interval 1m \
		--listen-peer-urls "http://127.0.0.1:2380$member" --initial-advertise-peer-urls "http://127.0.0.1:2380$member" \
		--listen-client-urls "http://127.0.0.1:2379$member" --advertise-client-urls "http://127.0.0.1:2379$member" \
		--initial-cluster m1=http://127.0.0.1:23801,m2=http://127.0.0.1:23802,m3=http://127.0.0.1:23803 "$@" 2>/dev/null &
done
trap 'kill -KILL $(jobs -p); wait 2>/dev/null' EXIT
etcdctl --endpoints 127.0.0.1:23791 --dial-timeout 60s --command-timeout 60s put "$phase" done >/dev/null
if [ "$phase" = run ]; then
	echo saved
else
	sleep 1
fi
