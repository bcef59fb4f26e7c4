#!/bin/bash
# Bug: An error handler is never preempted before an fsync_dir
# Exits with 1 while the race of an error handler with an fsync_dir has no finding, 0 if it has one, and 2 if a control fails.
input_directory=$(dirname "$(realpath "$0")")
get_verdict() { crashcut check --quiet --skip-fix-tests --parallelism 4 "$input_directory/$1.star" "${@:2}" 2>&1 | grep -m1 -E '^[A-Z]{5,} '; }
[[ $(get_verdict without_fault) == FAILED* ]] || { echo "CONTROL: without_fault.star is not FAILED"; exit 2; }
[[ $(get_verdict corrected --faults io-error) =~ ^(PASSED|BOUNDED) ]] || { echo "CONTROL: corrected.star does not pass"; exit 2; }
verdict=$(get_verdict handler --faults io-error) || exit 2
echo "$verdict"
[[ $verdict == FAILED* ]] || exit 1
