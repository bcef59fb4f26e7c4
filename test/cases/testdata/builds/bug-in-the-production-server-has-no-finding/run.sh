#!/bin/bash
# Bug: A lost `fsync` in the servers of `stripefs serve` is `PASSED`, and has no finding even with `--faults`
# requires: go patch strace
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
export TMPDIR=$work_directory
cd "$work_directory" || exit 2

fail_setup() { echo "SETUP FAILED: $1"; exit 2; }

# build_target NAME PATCH... builds ./NAME from a copy of $SOURCE_DIRECTORY with the patches.
build_target() {
	local name=$1 patch_name
	shift
	rm -rf source && mkdir source || fail_setup "cannot create the source copy"
	(cd "${SOURCE_DIRECTORY:?}" && cp -r go.mod go.sum checkpoint cmd internal sdk stripefs "$work_directory/source") || fail_setup "cannot copy SOURCE_DIRECTORY"
	chmod -R u+w source
	for patch_name; do
		patch -s -p1 -d source <"$case_directory/$patch_name" || fail_setup "$patch_name does not apply"
	done
	(cd source && timeout 150 go build -trimpath -buildvcs=false -o "../$name" ./cmd/stripefs) || fail_setup "the build of $name failed"
}

# run_check TARGET ARGUMENT... writes report.txt, and sets exit_status and verdict.
run_check() {
	local target=$1
	shift
	timeout "${check_timeout:-60}" crashcut check -q -j 4 --target "./$target" "$@" >report.txt 2>&1
	exit_status=$?
	verdict=$(grep -m1 -oE '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR)' report.txt)
	echo "$target $*: status $exit_status, $(grep -m1 -E '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR|crashcut:)' report.txt | cut -c1-160)"
}

cp "$case_directory"/*.star . || fail_setup "cannot copy the scripts"
first_port=${FIRST_PORT:-31400}
export STRIPEFS_KEY_FILE=$work_directory/key
server_names=(metadata0 metadata1 storage{0..9})

# count_chunk_syncs TARGET runs the script on 12 processes of `serve`, and sets sync_count to the fdatasync calls of chunks.
count_chunk_syncs() {
	local addresses="" process_ids=() index run_status
	rm -rf disks logs && mkdir logs
	for index in "${!server_names[@]}"; do
		strace -D -f -y -e trace=fdatasync -o "logs/$index.strace" \
			"./$1" serve "${server_names[index]}" "disks/$index" --listen "127.0.0.1:$((first_port + index))" >"logs/$index.txt" 2>&1 &
		process_ids+=($!)
		addresses=$addresses${addresses:+,}127.0.0.1:$((first_port + index))
		for _ in {1..100}; do grep -qs 127.0.0.1 "logs/$index.txt" && break; sleep 0.1; done
	done
	timeout 30 "./$1" run --servers "$addresses" two_files.star
	run_status=$?
	{ kill -KILL "${process_ids[@]}"; wait "${process_ids[@]}"; } 2>/dev/null
	[ $run_status = 0 ] || fail_setup "the script failed on the servers of $1"
	sleep 1
	sync_count=$(cat logs/*.strace | grep -c 'fdatasync(.*/chunks/')
	echo "$1: $sync_count of 4 chunks were synced when both fsync calls had returned"
}

command -v strace >/dev/null || fail_setup "strace is missing"
build_target unchanged
build_target broken skip_repeated_sync.patch

count_chunk_syncs unchanged
[ "$sync_count" = 4 ] || fail_setup "the unchanged build synced $sync_count chunks, expected 4"
count_chunk_syncs broken
[ "$sync_count" = 3 ] || fail_setup "the broken build synced $sync_count chunks, expected 3"
run_check unchanged two_files.star --faults server-restart,io-error,rank-kill
[ "$verdict" = PASSED ] || fail_setup "the unchanged build is $verdict, expected PASSED"

run_check broken two_files.star --faults server-restart,io-error,rank-kill
fault_verdict=$verdict
run_check broken two_files.star --require-complete
if [ "$verdict" = PASSED ] || [ "$fault_verdict" != FAILED ]; then
	echo "BUG: $verdict by default and $fault_verdict with --faults, although fsync on the real servers leaves a chunk unsynced"
	exit 1
fi
echo "OK: $verdict by default and $fault_verdict with --faults"
