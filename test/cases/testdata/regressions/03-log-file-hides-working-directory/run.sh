#!/bin/bash
# Exit status: 1 while the bug shows, 0 if crashcut is right, 2 if the set-up fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
finish_test() { echo "$2"; exit "$1"; }
cp -r "$input_directory"/. "$work_directory" && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "HARNESS ERROR: set-up failed"
require_control() { [ "$2" = "$1" ] || finish_test 2 "HARNESS ERROR: the control is $2, expected $1"; }
require_verdict() { [ "$2" = "$1" ] || finish_test 1 "BUG: the verdict is $2, expected $1"; }

# SOURCE_DIRECTORY is a checkout of the build under test.
CGO_ENABLED=0 go build -C "$SOURCE_DIRECTORY" -trimpath -buildvcs=false -o "$PWD/program" "$PWD/main.go" || finish_test 2 "HARNESS ERROR: go build failed"
get_program_verdict() {
	timeout 300 crashcut record --output test.trace -- ./program "$@" >&2 || { echo REFUSED; return; }
	timeout 300 crashcut check --quiet test.trace >&2 && echo PASSED || echo "status $?"
}
require_control "status 1" "$(get_program_verdict -write-log -fields 2)"
echo 2 >settings
require_control REFUSED "$(get_program_verdict)"
case $(get_program_verdict -write-log) in
PASSED) finish_test 1 "BUG: a program that omits an fsync passes" ;;
REFUSED | "status 1") finish_test 0 OK ;;
esac
finish_test 2 "HARNESS ERROR: unexpected verdict"
