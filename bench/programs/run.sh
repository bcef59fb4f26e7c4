#!/bin/bash
# Usage: run.sh [SIZE_MB [server|stripefs [PROGRAM:VARIANT...]]]
# Prints the wall, user and system seconds of each program natively, of one traced run, and of check until its first finding or its
# verdict. It needs crashcut, MPICH and the Python packages of .ci/run on PATH. Variables: RERUN_COUNT (0), CHECK_FLAGS.
set -eu
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1 PYTHONWARNINGS=ignore HYDRA_IFACE=lo UCX_NET_DEVICES=lo
source_directory=$(realpath "$(dirname "$0")") size_mb=${1:-1000} mode=${2:-server} workloads=${*:3}
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# Usage: measure_seconds COMMAND... The output of the command goes to the file log.
measure_seconds() {
	local TIMEFORMAT="%1R (%0U+%0S)"
	{ time "$@" >log 2>&1; } 2>&1
}

reset_data() {
	rm -rf data && mkdir data
	[ "$program" != netcdf4 ] || python "$source_directory/netcdf4/program.py" setup "$size_mb"
}

printf 'workload\tnative\ttrace\tcheck\tload\tverdict\n'
[ -n "$workloads" ] || workloads=$(echo netcdf4:{fsync,renamed} {hdf5,zarr}:{unsynced,synced} numpy:{save-unsynced,save-synced,memmap})
for workload in $workloads; do
	program=${workload%:*} launcher=()
	[ "$program" != hdf5 ] || launcher=(mpiexec -n 8)
	command=("${launcher[@]}" python "$source_directory/$program/program.py" "${workload#*:}" "$size_mb")
	reset_data
	native_seconds=$(measure_seconds "${command[@]}") || { cat log; exit 1; }
	reset_data
	trace_seconds=$(measure_seconds crashcut trace "--$mode" disk=data --reruns "${RERUN_COUNT:-0}" \
		--checker "$source_directory/$program/check.py" --output workload.trace -- "${command[@]}") || { cat log; exit 1; }
	rm -rf data
	# shellcheck disable=SC2086 # The flags are several words.
	check_seconds=$(measure_seconds crashcut check --quiet --fail-fast --timeout 3m ${CHECK_FLAGS:-} workload.trace) || true
	printf '%s\t' "$workload" "$native_seconds" "$trace_seconds" "$check_seconds" "$(cut -d ' ' -f 1 /proc/loadavg)"
	grep -m 1 -v '^target: ' log
	rm workload.trace
done
