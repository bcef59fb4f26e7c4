#!/bin/bash
# Bug: A build that wrongly refuses a call of `restart` is `PASSED`, or else `ERROR: audit failed`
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
build_target broken rename_refuses_directory.patch
run_check broken --engine explicit few_states.star
[ "$verdict" = FAILED ] || fail_setup "the explicit engine gives $verdict for the same rename, expected FAILED"
sed 's|io.rename("/stage", "/out")|fail("the branch is reached")|' many_states.star >branch_is_reached.star
run_check broken branch_is_reached.star
[ "$verdict" = FAILED ] || fail_setup "no crash reaches the rename of restart"

# The audit finds the state only by chance, so several positions are tried.
verdicts=
for step in 14 22 30 37; do
	sed "s/step == 30/step == $step/" many_states.star >"stage_at_$step.star"
	run_check broken "stage_at_$step.star"
	[ "$verdict" = FAILED ] || verdicts+=" $verdict"
done
if [ -n "$verdicts" ]; then
	echo "BUG:$verdicts, although restart fails on this build after a kill that follows the mkdir of /stage"
	exit 1
fi
echo "OK: all scripts are FAILED"
