#!/bin/bash
# Bug: An error handler whose call has an invalid argument is `PASSED` with `--faults`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || { echo "SET-UP FAILURE: mktemp failed"; exit 2; }
trap 'cd /; rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG

# check_handler STATEMENT sets verdict for handler.star with that error handler.
check_handler() {
	sed "s|HANDLER|$1|" "$input_directory/handler.star" >handler.star
	verdict=$(timeout 300 crashcut check -q -j 4 --fail-fast --skip-fix-tests --faults io-error handler.star 2>stderr.log | awk 'NR == 1 { print $1 }')
	echo "$verdict: $1"
}

check_handler 'save_file(io)'
[ "$verdict" = FAILED ] || { echo "SET-UP FAILURE: the control is '$verdict', expected FAILED"; exit 2; }
pass_count=0
for statement in 'save_file(io, "spare")' 'io.create("/spare", stripe_count=0)' 'io.checkpoint("/spare", 1, "data", keep=0)'; do
	check_handler "$statement"
	[ "$verdict" = PASSED ] && pass_count=$((pass_count + 1))
done
[ $pass_count = 0 ] || { echo "BUG: $pass_count of 3 error handlers that can never succeed are PASSED"; exit 1; }
echo "OK: no error handler with an invalid call is PASSED"
