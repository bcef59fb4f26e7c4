#!/bin/bash
# known-bug
set -u
inputs=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT

exit_on_harness_failure() {
	echo "HARNESS FAILURE: $1"
	exit 2
}

sed 's/^ranks = 48/ranks = 32/' "$inputs/marker.star" >"$work/fewer_ranks.star"
timeout 120 crashcut check -q "$work/fewer_ranks.star" | grep 'Fix (tested) *Add `io.barrier()`' || exit_on_harness_failure "32 ranks get no tested barrier"
sed 's/# The barrier is missing here./io.barrier()/' "$inputs/marker.star" >"$work/fixed.star"
timeout 120 crashcut check -q "$work/fixed.star" >/dev/null || exit_on_harness_failure "the script with the barrier does not pass"
timeout 120 crashcut check -q "$inputs/marker.star" >"$work/output"
[ $? = 1 ] || exit_on_harness_failure "48 ranks have no finding"
grep "Damage\|  first  \|  second  \|Unordered\|Fix" "$work/output" | cut -c1-200
if grep -q "No sync or barrier helps" "$work/output"; then
	echo "BUG: the cause names a call of another step, and the advice denies that a barrier helps"
	exit 1
fi
echo "OK: the advice does not deny the barrier"
