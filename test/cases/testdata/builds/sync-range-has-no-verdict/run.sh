#!/bin/bash
# Bug: A correct library that uses `File.SyncRange` is `UNKNOWN` if `restart` saves, or if it syncs an extent in two parts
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
	(cd source && timeout 150 go build -trimpath -buildvcs=false -ldflags='-s -w' -o "../$name" ./cmd/stripefs) || fail_setup "the build of $name failed"
}

# run_check TARGET ARGUMENT... writes report.txt, and sets exit_status and verdict.
run_check() {
	local target=$1
	shift
	timeout "${check_timeout:-120}" crashcut check -q -j 4 --skip-fix-tests --target "./$target" "$@" >report.txt 2>&1
	exit_status=$?
	verdict=$(grep -m1 -oE '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR)' report.txt)
	echo "$target $*: status $exit_status, $(grep -m1 -E '^(PASSED|BOUNDED|FAILED|UNKNOWN|ERROR|crashcut:)' report.txt | cut -c1-160)"
}

cp "$case_directory"/*.star . || fail_setup "cannot copy the scripts"
build_target one_range one_range.patch
build_target two_ranges two_ranges.patch
run_check one_range save.star
[ "$verdict" = PASSED ] || fail_setup "one range without a restart is $verdict, expected PASSED"
run_check one_range save_in_restart.star
restart_status=$exit_status
run_check two_ranges save.star
if [ "$restart_status" != 0 ] || [ "$exit_status" != 0 ]; then
	echo "BUG: the correct libraries have the exit statuses $restart_status and $exit_status"
	exit 1
fi
echo "OK: both correct libraries pass"
