#!/bin/bash
# Bug: `/.versions` lacks the synced contents of a file with a second hard link, so a correct program is `FAILED`
# The versions of a path must include its content at each sync, also if the file has another hard link.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
# check_program LINK_NAME
check_program() {
	rm -rf data job.trace && mkdir data && printf v0 >data/f && ln data/f "data/$1"
	timeout 300 crashcut trace --server disk=data --checker "$input_directory/check.star" --output job.trace -- \
		sh -c 'for version in v1 v2; do printf $version 1<>data/f; sync data/f; done' >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program z || finish_test 2 "CONTROL: the program does not pass with a second link that sorts after f"
check_program a && finish_test 0 "OK: the versions do not depend on the other link"
finish_test 1 "BUG: with a second link that sorts before f, the correct program gets: $(head -1 check.log)"
