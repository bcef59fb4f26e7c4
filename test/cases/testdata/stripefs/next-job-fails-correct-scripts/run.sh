#!/bin/bash
# Bug: With `--faults`, the next job gives correct scripts `ERROR` or `[filesystem]` findings on the unmodified stripefs
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || { echo "SET-UP FAILURE: mktemp failed"; exit 2; }
trap 'cd /; rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }
check_script() { timeout 300 crashcut check -q -j 4 --fail-fast --skip-fix-tests "$@" >output.txt 2>stderr.log; }

failure_count=0
for name in rotation replace_file long_name; do
	check_script "$input_directory/$name.star" || fail_setup "control: $name without --faults: $(head -1 output.txt)"
	{ cat "$input_directory/$name.star"; printf '\ndef check(io):\n    pass\n'; } >control.star
	check_script --faults io-error control.star || fail_setup "control: $name with an empty check: $(head -1 output.txt)"
	check_script --faults io-error "$input_directory/$name.star"
	grep -E '^[A-Z]|Reason +checkpoint|filesystem\]|Damage' output.txt | head -3 | cut -c1-160
	grep -qE '^(ERROR|FAILED)' output.txt && failure_count=$((failure_count + 1))
done
[ $failure_count = 0 ] || { echo "BUG: $failure_count of 3 correct scripts get ERROR or a filesystem finding with --faults"; exit 1; }
echo "OK: the correct scripts pass with --faults"
