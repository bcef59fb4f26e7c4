#!/bin/bash
# Bug: A correct program is `FAILED` if its checker selects the newest of five or more files
# A checker that selects the newest of five files must give the error about modification times, not a finding.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
# check_program SLOT_COUNT
check_program() {
	rm -rf state job.trace && mkdir -p state/disk
	for index in $(seq "$1"); do echo old >"state/disk/slot$index"; done
	touch -d '1 hour ago' state/disk/*
	timeout 300 crashcut trace --server disk=state/disk --checker "$input_directory/check.sh" --output job.trace -- \
		sh -c 'echo new >state/disk/slot2; sync state/disk/slot2; echo saved' >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	"$input_directory/check.sh" state trace.log || finish_test 2 "SETUP: the checker rejects the real final files"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -2 check.log
	return $status
}
check_program 4
grep -q 'modification times' check.log || finish_test 2 "CONTROL: 4 slots do not give the error about modification times"
check_program 5
[ $? = 1 ] && finish_test 1 "BUG: a correct program with 5 slots gets: $(head -1 check.log)"
finish_test 0 "OK: 5 slots give no finding"
