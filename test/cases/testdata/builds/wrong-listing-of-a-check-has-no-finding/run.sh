#!/bin/bash
# Bug: A wrong listing that only the check makes has no finding
# requires: go patch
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
	(cd source && timeout 900 go build -trimpath -buildvcs=false -o "../$name" ./cmd/stripefs) || fail_setup "the build of $name failed"
}

# run_check TARGET ARGUMENT... writes report.txt, and sets exit_status and verdict.
run_check() {
	local target=$1
	shift
	timeout "${check_timeout:-900}" crashcut check -q -j 4 --target "./$target" "$@" >report.txt 2>&1
	exit_status=$?
	verdict=$(grep -m1 -oE '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR)' report.txt)
	echo "$target $*: status $exit_status, $(grep -m1 -E '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR|crashcut:)' report.txt | cut -c1-160)"
}

cp "$case_directory"/*.star . || fail_setup "cannot copy the scripts"
build_target unchanged
build_target broken short_listing.patch

run_check unchanged names.star
[ "$verdict" = PASSED ] || fail_setup "the unchanged build is $verdict, expected PASSED"
run_check broken names.star
[ "$verdict" = FAILED ] || { echo "BUG: the changed build is $verdict, expected FAILED"; exit 1; }
echo "OK"
