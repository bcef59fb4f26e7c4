#!/bin/bash
# Bug: A checker that compares a file's time with its directory's passes a broken program, with no error
# A checker that compares the times of a file and its directory must give the error about modification times.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
printf new >new
# check_program CHECKER
check_program() {
	rm -rf state job.trace && mkdir -p state/disk/store state/disk/other && printf old >state/disk/store/index
	timeout 300 crashcut trace --server disk=state/disk --checker "$1" --output job.trace -- \
		sh -c 'cp new state/disk/store/tmp; mv state/disk/store/tmp state/disk/store/index' >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
sed 's|-nt "$1/disk/store"|-nt "$1/disk/other"|' "$input_directory/check.sh" >sibling.sh && chmod +x sibling.sh
check_program sibling.sh
grep -q 'modification times' check.log || finish_test 2 "CONTROL: a comparison with another directory does not give the error about times"
# This is the crash that loses the data of the renamed file, with the times that the program leaves.
touch -r state/disk/store/index reference && : >state/disk/store/index && touch -r reference state/disk/store/index
"$input_directory/check.sh" state && finish_test 2 "CONTROL: the checker passes the real directory with an empty index"
check_program "$input_directory/check.sh" && finish_test 1 "BUG: the program without a sync gets: $(head -1 check.log)"
finish_test 0 "OK: the comparison with the own directory gives no pass"
