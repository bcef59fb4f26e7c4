#!/bin/sh
# Bug: A stored single-rank trace of 0a65bac is PASSED, although its script fails in another placement
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd) || exit 2
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
fail_setup() { echo "HARNESS FAILURE: $1"; exit 2; }
export RELEASE_DIRECTORY="${RELEASE_DIRECTORY:-$work_directory}"
"$input_directory/../harness/build_release.sh" 0a65bac || fail_setup "the build of 0a65bac failed"
cp "$input_directory/placement.star" "$work_directory" && cd "$work_directory" || exit 2
target=$(command -v stripefs)
crashcut record --output-directory current placement.star >/dev/null 2>&1 || fail_setup "record failed"
"$RELEASE_DIRECTORY/0a65bac/bin/crashcut" record --output-directory earlier placement.star >/dev/null 2>&1 || fail_setup "the earlier record failed"
crashcut check -q --target "$target" current/placement.trace 2>/dev/null | grep '^FAILED' || fail_setup "the control is not FAILED"
if crashcut check -q --require-complete --target "$target" earlier/placement.trace 2>/dev/null | grep '^PASSED'; then
	echo "BUG: the trace of 0a65bac is PASSED, even with --require-complete, and the same script is FAILED"
	exit 1
fi
echo "CORRECT: the trace of 0a65bac is not PASSED"
