#!/bin/sh
# Usage: record.sh PROGRAM VARIANT OUTPUT.trace [TRACE_FLAG...]
# Runs the setup of PROGRAM/workload.py in a temporary directory, and traces its run onto stripefs.
# DISKS=--server traces onto one local disk, CHECKER names another checker, and RANKS starts it with MPIEXEC.
set -eu
if [ $# -lt 3 ]; then
	echo "usage: $0 hdf5|netcdf|mpi|zarr VARIANT OUTPUT.trace [TRACE_FLAG...]" >&2
	exit 2
fi
example=$(realpath "$(dirname "$0")/$1") variant=$2 output=$(realpath "$3")
shift 3
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cd "$directory"
python3 "$example/workload.py" setup "$variant"
# shellcheck disable=SC2086 # The launcher is several words.
crashcut trace "${DISKS:---stripefs}" disk=. --checker "$example/${CHECKER:-check.py}" --output "$output" "$@" -- \
	${RANKS:+${MPIEXEC:-mpiexec} -n $RANKS} python3 "$example/workload.py" run "$variant"
