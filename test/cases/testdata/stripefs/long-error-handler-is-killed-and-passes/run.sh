#!/bin/bash
# Bug: `--faults` silently kills a rank whose error handler makes about 1,000 calls, and reports `PASSED`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) && cd "$work_directory" || { echo "SET-UP FAILURE: mktemp failed"; exit 2; }
trap 'cd /; rm -rf "$work_directory"' EXIT
unset CRASHCUT_CONFIG
fail_setup() { echo "SET-UP FAILURE: $*"; exit 2; }

# check_script SCRIPT prints the first line of the report, and sets verdict.
check_script() {
	timeout 300 crashcut check -q -j 4 --fail-fast --skip-fix-tests --faults server-restart,io-error "$1" >output.txt 2>stderr.log
	head -1 output.txt
	read -r verdict _ <output.txt || fail_setup "no report for $1: $(tail -1 stderr.log)"
}

pass_count=0
for name in fallback retry; do
	sed 's/_COUNT = 1500/_COUNT = 100/' "$input_directory/$name.star" >"${name}_control.star"
	check_script "${name}_control.star"
	[ "$verdict" = FAILED ] || fail_setup "the control of $name is $verdict, expected FAILED"
done
for name in fallback retry endless; do
	check_script "$input_directory/$name.star"
	[ "$verdict" = PASSED ] && pass_count=$((pass_count + 1))
done
[ $pass_count = 0 ] || { echo "BUG: $pass_count of 3 scripts with a broken error handler are PASSED with --faults"; exit 1; }
echo "OK: no script with a broken error handler is PASSED"
