#!/bin/bash
# The shipped netCDF check must pass a program that atomically replaces its file twice, each time with another attribute.
# requires: ncgen
# known-bug
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir data
for values in 1 1,2; do
	echo "netcdf h { dimensions: t = UNLIMITED; variables: int v(t); :step = ${values: -1}; data: v = $values; }" | ncgen -o "$values.nc" || exit 2
done
crashcut trace --server disk=data --checker "$SOURCE_DIRECTORY/examples/science/netcdf/check.star" --output job.trace -- \
	sh -ec 'for name in 1 1,2; do cp $name.nc data/new; sync data/new; mv data/new data/history.nc; sync data; echo saved; done' || exit 2
crashcut check --quiet job.trace
