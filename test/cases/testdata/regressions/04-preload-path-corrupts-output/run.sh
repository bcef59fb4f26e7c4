#!/bin/bash
# requires: cc python3
# Exit status: 1 while the bug shows, 0 if crashcut is right, 2 if the set-up fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
finish_test() { echo "$2"; exit "$1"; }
cp -r "$input_directory"/. "$work_directory" && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "HARNESS ERROR: set-up failed"
prepare_data() { :; }
# get_verdict MODE CHECKER COMMAND... traces COMMAND, checks the trace, and prints the verdict.
get_verdict() {
	rm -rf data && mkdir data && prepare_data
	timeout 60 crashcut trace "--$1" disk=data --checker "$2" --output test.trace -- "${@:3}" >trace.log 2>&1 </dev/null ||
		{ tail -n 3 trace.log >&2; echo REFUSED; return; }
	timeout "${check_timeout:-90}" crashcut check --quiet --parallelism 2 test.trace >check.log 2>&1
	local status=$?
	grep -v '^target:' check.log | head -n 12 | cut -c 1-240 >&2
	case $status in 0) echo PASSED ;; 1) echo FAILED ;; 3) echo UNKNOWN ;; 124) echo TIMEOUT ;; *) echo ERROR ;; esac
}
require_control() { [ "$2" = "$1" ] || finish_test 2 "HARNESS ERROR: the control is $2, expected $1"; }
require_verdict() { [ "$2" = "$1" ] || finish_test 1 "BUG: the verdict is $2, expected $1"; }

mkdir scratch "my scratch"
get_tmpdir_verdict() {
	TMPDIR=$1 get_verdict server check.sh sh -c 'cd data && /bin/echo result >t 2>&1 && sync t && mv t f'
	cat data/f >&2
}
require_control PASSED "$(get_tmpdir_verdict "$PWD/scratch")"
require_verdict "PASSED PASSED" "$(get_tmpdir_verdict "$PWD/my scratch") $(get_tmpdir_verdict scratch)"
finish_test 0 OK
