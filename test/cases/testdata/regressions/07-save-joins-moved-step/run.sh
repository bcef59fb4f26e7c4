#!/bin/bash
# Exit status: 1 while the bug shows, 0 if crashcut is right, 2 if the set-up fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
finish_test() { echo "$2"; exit "$1"; }
cp -r "$input_directory"/. "$work_directory" && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "HARNESS ERROR: set-up failed"
require_control() { [ "$2" = "$1" ] || finish_test 2 "HARNESS ERROR: the control is $2, expected $1"; }
require_verdict() { [ "$2" = "$1" ] || finish_test 1 "BUG: the verdict is $2, expected $1"; }

get_status() { timeout 300 crashcut check --quiet --parallelism 2 "$1" >&2; echo $?; }
sed 's/^STEP = 1/STEP = 2/' workload.star >control.star
require_control 0 "$(get_status control.star)"
require_verdict 0 "$(get_status workload.star)"
finish_test 0 OK
