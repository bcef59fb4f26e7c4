#!/bin/bash
# The shipped netCDF check must pass a program that atomically replaces its file twice, each time with another attribute,
# and fail one that does not sync the second rename.
# requires: ncgen
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
for values in 1 1,2; do
	echo "netcdf h { dimensions: t = UNLIMITED; variables: int v(t); :step = ${values: -1}; data: v = $values; }" | ncgen -o "$values.nc" || exit 2
done
check_job() {
	rm -rf data && mkdir data || exit 2
	crashcut trace "$flag" disk=data --checker "$SOURCE_DIRECTORY/examples/science/netcdf/check.star" --output job.trace -- sh -ec '
		save_file() { cp $1.nc data/new; sync data/new; mv data/new data/history.nc; $2 data; echo saved; }
		save_file 1 sync; save_file 1,2 $0' "$1" || exit 2
	crashcut check --quiet job.trace
}
for flag in --server --stripefs; do
	check_job sync || exit 1
	check_job :
	[ $? = 1 ] || exit 1
done
