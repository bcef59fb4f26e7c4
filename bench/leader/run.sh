#!/usr/bin/env bash
# Runs bench/leader against three new coordinators on loopback, and prints their processor times.
#
#   bench/leader/run.sh PROGRAM_DIRECTORY none|kill-leader|pause-leader|restart-all [FLAG...]
#
# PROGRAM_DIRECTORY holds crashcut and leader. The fault comes 1 s after the first submission.
set -u
programs=$(realpath "$1") fault=$2
shift 2
directory=$(mktemp -d)
trap 'kill -KILL "${process_ids[@]}" 2>/dev/null; rm -rf "$directory"' EXIT
cd "$directory" || exit
# Under its own name the program would be the base of patches, which each worker keeps in memory.
cp "$programs/crashcut" coordinator

start_coordinators() {
	for index in 1 2 3; do
		GOMAXPROCS=8 ./coordinator coordinator --credentials coordinator.json --data-directory $index \
			--address 127.0.0.1:1740$index 2>>$index.log &
		process_ids[index]=$!
		disown
	done
}

print_processor_times() {
	for id in "${process_ids[@]}"; do
		awk '{printf "%.1f ", ($14 + $15) / 100}' "/proc/$id/stat" 2>/dev/null
	done
	echo "core-seconds $1; coordinator $leader led first"
}

"$programs/crashcut" cluster init --coordinators 127.0.0.1:17401,127.0.0.1:17402,127.0.0.1:17403 --output-directory . &>/dev/null
start_coordinators
TMPDIR=/dev/shm GOGC=300 "$programs/leader" --credentials . "$@" &
benchmark_id=$!
while kill -0 $benchmark_id && ! grep -q 'jobs submitted' ./?.log; do sleep 0.05; done
leader=$(grep 'is_leader":true' ?.log | sort -k1.6 | tail -1 | cut -c1)
print_processor_times before
[ "$fault" = none ] || sleep 1
case $fault in
kill-leader) kill -KILL "${process_ids[leader]}" ;;
pause-leader) kill -STOP "${process_ids[leader]}" ;;
restart-all) kill -KILL "${process_ids[@]}" && sleep 0.3 && start_coordinators ;;
esac
wait $benchmark_id && print_processor_times after
