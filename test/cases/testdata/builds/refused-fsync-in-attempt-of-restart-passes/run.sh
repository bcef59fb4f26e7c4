#!/bin/bash
# Bug: a build that refuses the `fsync` in an `io.attempt` of `restart` is PASSED, although a second crash loses the data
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
	mkdir -p "$1.source/stripefs" && printf '{"Replace":{' >overlay.json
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
build_target refuse_fsync
check_script rebuild.star || finish_test 2 "CONTROL: the unchanged build does not pass"
check_script --target ./refuse_fsync rebuild.star
case $? in
0) finish_test 1 "BUG: $(grep -m1 -E '^[A-Z]{5,} ' report.txt)" ;;
1) finish_test 0 "OK: the changed build fails" ;;
*) finish_test 2 "SET-UP: $(cat report.txt)" ;;
esac
