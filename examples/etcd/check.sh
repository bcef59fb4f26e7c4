#!/bin/bash
# After the printed line "saved", restarts the three members and requires the key "run".
grep -q saved "$2" || exit 0
export GOMAXPROCS=1 ETCDCTL_API=3
image=$1 member_count=0

# Usage: wait_for_line MEMBER PATTERN
wait_for_line() {
	until grep -qs "$2" "m$1.log"; do
		if [ "$(jobs -r | wc -l)" != $member_count ]; then
			echo "a member does not restart"
			exit 2
		fi
		sleep 0.05
	done
}

# A checker must be deterministic. With these timeouts, the first member whose log is recent enough is elected.
for election_timeout in 100 2000 20000; do
	member=$((++member_count))
	etcd --name "m$member" --data-dir "$image/m$member" --listen-peer-urls "http://127.0.0.1:2380$member" \
		--listen-client-urls "http://127.0.0.1:2379$member" --advertise-client-urls "http://127.0.0.1:2379$member" \
		--heartbeat-interval 20 --election-timeout $election_timeout --pre-vote --initial-election-tick-advance=false \
		--unsafe-no-fsync 2>"m$member.log" &
	wait_for_line $member 'listening for peers'
done
wait_for_line 1 'serving insecure client requests'
value=$(etcdctl --endpoints 127.0.0.1:23791 --command-timeout 50s get run --print-value-only)
if [ "$value" != done ]; then
	echo "an acknowledged key is lost"
	exit 3
fi
