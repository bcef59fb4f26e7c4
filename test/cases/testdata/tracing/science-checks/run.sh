#!/bin/bash
# The shipped checks judge a partial Zarr chunk, a netCDF file without records, a changed attribute, and late padding.
# requires: ncdump
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
python=$(dirname "$(command -v ncdump)")/python3
prelude='import os, shutil, netCDF4, numpy, zarr
def write_history(path, length, text):
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dataset.createDimension("time", length)
        dataset.history = text
        dataset.createVariable("tas", "f4", ["time"])[0] = 1
'
# expect_status STATUS FORMAT SETUP PROGRAM
expect_status() {
	rm -rf data && mkdir data && "$python" -c "$prelude$3" || exit 2
	crashcut trace --server disk=data --checker "$SOURCE_DIRECTORY/examples/science/$2/check.star" --output job.trace -- sh -ec "$4" || exit 2
	crashcut check --quiet job.trace
	[ $? = "$1" ] || exit 1
}
expect_status 1 zarr 'for path, length in ("data/tas", 11), ("next", 12): zarr.create_array(path, data=numpy.ones(length), chunks=(12,))' \
	'cd data/tas; cp ../../next/c/0 c/new; mv c/new c/0; cp ../../next/zarr.json new; sync c/0 c new; mv new zarr.json; sync .; echo saved'
expect_status 1 netcdf 'write_history("next.nc", 1, "a")' 'cp next.nc data/history.nc; echo saved'
expect_status 0 netcdf 'write_history("data/history.nc", None, "a"); write_history("next.nc", None, "b")' \
	'cp next.nc data/new; sync data/new; mv data/new data/history.nc; sync data; echo saved'
expect_status 0 netcdf 'with netCDF4.Dataset("next.nc", "w", format="NETCDF3_CLASSIC") as dataset:
    dataset.createDimension("time", None)
    for name in "ab": dataset.createVariable(name, "i2", ["time"])[0] = 1' \
	'head -c -2 next.nc >data/history.nc; sync data/history.nc data; echo saved; tail -c 2 next.nc >>data/history.nc'
