#!/bin/bash
# A client of 0f8e7ff must not exit with 0 for a job or batch that this release reports with status 3.
# PREVIOUS_BIN_DIRECTORY holds crashcut and stripefs of 0f8e7ff. If unset, they are built from SOURCE_DIRECTORY.
# requires: git go
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null; wait; rm -rf "$work_directory"' EXIT
if [ -z "$PREVIOUS_BIN_DIRECTORY" ]; then
	PREVIOUS_BIN_DIRECTORY=$work_directory/previous
	[ -n "$SOURCE_DIRECTORY" ] && mkdir source && git -C "$SOURCE_DIRECTORY" archive 0f8e7ff | tar -x -C source || exit 2
	(cd source && CGO_ENABLED=0 go build -trimpath -buildvcs=false -ldflags='-s -w' -o "$PREVIOUS_BIN_DIRECTORY/" ./cmd/...) || exit 2
fi
previous_program=$PREVIOUS_BIN_DIRECTORY/crashcut
address=127.0.0.1:${BASE_PORT:-21400}
export CRASHCUT_CONFIG=$work_directory/credentials/client.json XDG_CACHE_HOME=$work_directory/cache
start_coordinator() {
	"$1" coordinator --credentials credentials/coordinator.json --data-directory coordinator --address "$address" 2>>coordinator.log &
	process_ids=($!)
}
"$previous_program" cluster init --coordinators "$address" --output-directory credentials >setup.log || exit 2
mkdir night && printf 'def run(io, rank):\n    io.mkdir("/a")\n' >night/job.star

# The batch "spanning" is queued before the upgrade, and runs after it.
start_coordinator "$previous_program"
"$previous_program" submit --quiet --detach --batch spanning night >>setup.log 2>&1 || exit 2
kill "${process_ids[@]}"; wait
start_coordinator crashcut
crashcut worker --credentials credentials/worker.json --data-directory worker --slots 1 2>worker.log &
process_ids+=($!)

# The batch "rejected" is submitted by this release, and has an input with a syntax error.
printf 'def run(io, rank):\n    io.mkdir("/a"\n' >night/invalid.star
crashcut submit --quiet --batch rejected night >>setup.log 2>&1; [ $? = 2 ] || exit 2

exit_status=0
for batch in spanning rejected; do
	timeout 120 crashcut wait --quiet --batch $batch; [ $? = 3 ] || exit 2
	timeout 120 "$previous_program" wait --quiet --batch $batch; status=$?
	echo "batch $batch: this client exits with 3, and that of 0f8e7ff with $status"
	case $status in 0) exit_status=1 ;; 124) exit 2 ;; esac
done
exit $exit_status
