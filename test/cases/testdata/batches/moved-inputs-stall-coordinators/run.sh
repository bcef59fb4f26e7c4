#!/bin/bash
# One developer's submit must not stall the coordinators. It repeats, from another directory, a submit of INPUT_COUNT
# files with one name that failed because of a missing --target. CONTROL=1 omits the failed submit.
# exclusive
input_count=${INPUT_COUNT:-4000} maximum_latency_milliseconds=5000
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
export CRASHCUT_CONFIG=$work_directory/credentials/client.json XDG_CACHE_HOME=$work_directory/cache
process_ids=()
trap '{ kill -9 "${process_ids[@]}"; wait; } 2>/dev/null; rm -rf "$work_directory"' EXIT
port=${BASE_PORT:-21410}
crashcut cluster init --coordinators 127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)) --output-directory credentials >setup.log || exit 2
for index in 0 1 2; do
	crashcut coordinator --credentials credentials/coordinator.json --data-directory coordinator$index --address 127.0.0.1:$((port + index)) 2>coordinator$index.log &
	process_ids+=($!)
done
mkdir -p $(seq -f build1/case%g "$input_count") || exit 2
for index in $(seq "$input_count"); do printf 'def run(io, rank):\n    io.mkdir("/d%d")\n' "$index" >build1/case$index/workload.star; done
cp -r build1 build2 && cp build1/case1/workload.star other.star || exit 2
crashcut submit --quiet --detach other.star >>setup.log 2>&1 || exit 2
if [ -z "$CONTROL" ]; then
	crashcut submit --quiet --detach --batch night --target build1/missing build1/*/workload.star >>setup.log 2>&1; [ $? = 2 ] || exit 2
fi
count_elections() { cat coordinator?.log | grep -c '"is_leader":true'; }
get_milliseconds() { date +%s%3N; }
initial_election_count=$(count_elections) submit_start=$(get_milliseconds) highest_latency=0
crashcut submit --quiet --detach --batch night build2/*/workload.star >job_ids.txt 2>submit.log &
submit_process_id=$!; process_ids+=($!)
while kill -0 $submit_process_id 2>/dev/null && [ $(($(get_milliseconds) - submit_start)) -lt $((${DURATION_SECONDS:-40} * 1000)) ]; do
	request_start=$(get_milliseconds)
	crashcut submit --quiet --detach other.star >other.log 2>&1 || cat other.log
	latency=$(($(get_milliseconds) - request_start))
	[ $latency -gt $highest_latency ] && highest_latency=$latency
	sleep 0.1
done
sed -n 2p submit.log
echo "$(wc -l <job_ids.txt) of $input_count jobs acknowledged after $(($(get_milliseconds) - submit_start)) ms; $(($(count_elections) - initial_election_count)) elections"
echo "highest latency of an unrelated submit: $highest_latency ms, expected at most $maximum_latency_milliseconds ms"
[ $highest_latency -gt $maximum_latency_milliseconds ] && exit 1
[ "$(wc -l <job_ids.txt)" = "$input_count" ] || exit 2
