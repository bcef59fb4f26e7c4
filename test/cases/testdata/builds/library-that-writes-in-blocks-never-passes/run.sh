#!/bin/bash
# Bug: a checkpoint library that writes in blocks is never PASSED, and its latent findings are not reported
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
# requires: go patch
export NO_COLOR=1 CGO_ENABLED=0
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "SET-UP: no crashcut"
trap 'cd /; rm -rf "$work_directory"' EXIT
# build_target NAME builds ./NAME from the checkout with NAME.patch.
build_target() {
	local path separator=
	mkdir -p "$1.source/checkpoint" && printf '{"Replace":{' >overlay.json
	for path in $(sed -n 's|^+++ b/\([^[:space:]]*\).*|\1|p' "$input_directory/$1.patch"); do
		cp "$SOURCE_DIRECTORY/$path" "$1.source/$path"
		printf '%s"%s":"%s"' "$separator" "$SOURCE_DIRECTORY/$path" "$PWD/$1.source/$path" >>overlay.json
		separator=,
	done
	echo '}}' >>overlay.json
	patch -s -p1 -d "$1.source" <"$input_directory/$1.patch" &&
		go build -C "$SOURCE_DIRECTORY" -trimpath -buildvcs=false -overlay "$PWD/overlay.json" -o "$PWD/$1" ./cmd/stripefs || finish_test 2 "SET-UP: build of $1 failed"
}
check_script() { crashcut check --quiet --skip-fix-tests "$@" >report.txt 2>&1; }
cp "$input_directory"/*.star .
for name in write_blocks write_blocks_without_sync; do build_target $name; done
check_script --require-complete checkpoint.star || finish_test 2 "CONTROL: the unchanged build does not pass"
is_wrong=
check_script --require-complete --target ./write_blocks checkpoint.star || { is_wrong=1; echo "correct build: $(grep -m1 -E '^[A-Z]{5,} ' report.txt)"; }
check_script --fail-on latent --target ./write_blocks_without_sync checkpoint.star
[ $? != 1 ] && is_wrong=1 && echo "missing fsync_dir, no finding: $(grep -m1 -E '^[A-Z]{5,} ' report.txt)"
[ -z "$is_wrong" ] || finish_test 1 "BUG: writes in blocks switch off the checkpoint's data on the contract graph"
finish_test 0 OK
