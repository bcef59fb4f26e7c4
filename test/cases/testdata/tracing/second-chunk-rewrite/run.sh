#!/bin/bash
# The shipped Zarr check must pass a program that atomically extends a compressed partial chunk twice,
# and fail one that publishes the second shape before its chunk.
# requires: gzip
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
for length in 1 2; do
	printf ab | head -c $length >chunk && truncate -s 4 chunk && gzip <chunk >"0.$length" || exit 2
	echo '{"zarr_format": 2, "shape": ['$length'], "chunks": [4], "dtype": "|u1", "compressor": {"id": "gzip", "level": 6},
		"fill_value": 0, "filters": null, "order": "C"}' >".zarray.$length"
done
check_order() {
	rm -rf data && mkdir -p data/tas || exit 2
	crashcut trace "$flag" disk=data --checker "$SOURCE_DIRECTORY/examples/science/zarr/check.star" --output job.trace -- sh -ec '
		for name; do cp $name data/tas/new; sync data/tas/new; mv data/tas/new data/tas/${name%.*}; sync data/tas; done
		echo saved' sh "$@" || exit 2
	crashcut check --quiet job.trace
}
for flag in --server --stripefs; do
	check_order 0.1 .zarray.1 0.2 .zarray.2 || exit 1
	check_order 0.1 .zarray.1 .zarray.2 0.2
	[ $? = 1 ] || exit 1
done
