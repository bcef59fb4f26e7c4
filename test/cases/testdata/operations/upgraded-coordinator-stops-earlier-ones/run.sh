#!/bin/bash
# One coordinator of this release must not make two coordinators of 0f8e7ff exit. It may refuse to join them.
# PREVIOUS_BIN_DIRECTORY holds crashcut and stripefs of 0f8e7ff. If unset, they are built from SOURCE_DIRECTORY.
# requires: git go
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
process_ids=()
trap '{ kill -9 $(jobs -p); wait; } 2>/dev/null; rm -rf "$work_directory"' EXIT
if [ -z "$PREVIOUS_BIN_DIRECTORY" ]; then
	PREVIOUS_BIN_DIRECTORY=$work_directory/previous
	[ -n "$SOURCE_DIRECTORY" ] && mkdir source && git -C "$SOURCE_DIRECTORY" archive 0f8e7ff | tar -x -C source || exit 2
	(cd source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags='-s -w' -o "$PREVIOUS_BIN_DIRECTORY/" ./cmd/...) || exit 2
fi
previous_program=$PREVIOUS_BIN_DIRECTORY/crashcut port=${BASE_PORT:-21420}
export CRASHCUT_CONFIG=$work_directory/credentials/client.json XDG_CACHE_HOME=$work_directory/cache
# start_coordinator PROGRAM INDEX
start_coordinator() {
	"$1" coordinator --credentials credentials/coordinator.json --data-directory "coordinator$2" --address 127.0.0.1:$((port + $2)) 2>>"coordinator$2.log" &
	process_ids[$2]=$!
}
is_running() { kill -0 "${process_ids[$1]}" 2>/dev/null; }
is_leader() { grep 'leadership changed\|coordinator started' "coordinator$1.log" | tail -n 1 | grep -q '"is_leader":true'; }
"$previous_program" cluster init --coordinators 127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2)) --output-directory credentials >setup.log || exit 2
for index in 0 1 2; do start_coordinator "$previous_program" $index; done
printf 'def run(io, rank):\n    io.mkdir("/a")\n' >job.star
job_id=$("$previous_program" submit --quiet --detach job.star 2>>setup.log) || exit 2
kill "${process_ids[2]}"; wait "${process_ids[2]}"
start_coordinator crashcut 2; sleep 4

# Each pause of an earlier leader causes an election, which the upgraded coordinator wins with a probability of 1/2.
for _ in $(seq 12); do
	is_running 0 && is_running 1 || break
	for index in 0 1; do
		is_leader $index && { kill -STOP "${process_ids[$index]}"; sleep 2.5; kill -CONT "${process_ids[$index]}"; sleep 2; break; }
	done
done
is_running 0 && is_running 1 && exit 0
for index in 0 1; do is_running $index || start_coordinator "$previous_program" $index; done
sleep 5
for index in 0 1; do is_running $index || echo "coordinator $index also exits after a restart: $(tail -n 1 coordinator$index.log)"; done
for index in 0 1; do is_running $index || start_coordinator crashcut $index; done
crashcut status "$job_id" >status.log 2>&1; echo "status of the job after the upgrade of all coordinators exits with $?"
exit 1
