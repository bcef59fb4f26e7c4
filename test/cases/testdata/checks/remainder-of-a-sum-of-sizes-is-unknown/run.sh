#!/bin/bash
# Bug: A correct check that computes with the total size of 12 files is UNKNOWN
# Exits with 1 while a correct check of the total size of 12 files is not PASSED, 0 if it is, and 2 if the control fails.
input_directory=$(dirname "$(realpath "$0")")
get_verdict() { crashcut check --quiet --skip-fix-tests --parallelism 4 "$input_directory/$1.star" 2>&1 | grep -m1 -E '^[A-Z]{5,} '; }
[[ $(get_verdict control) == PASSED* ]] || { echo "CONTROL: not PASSED"; exit 2; }
status=0
for name in aligned_total free_space stored_total; do
	verdict=$(get_verdict $name) || exit 2
	echo "$verdict"
	[[ $verdict == PASSED* ]] || status=1
done
exit $status
