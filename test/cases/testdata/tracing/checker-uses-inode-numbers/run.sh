#!/bin/bash
# Bug: Known: a checker that depends on inode numbers passes a broken program
# requires: python3
# A checker whose result depends on inode numbers must not pass a program that it fails on the real directory.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
command -v python3 >/dev/null || finish_test 2 "SETUP: python3 is not on PATH"
# check_program NAME: the program overwrites the file NAME, which has the higher inode number.
check_program() {
	rm -rf state job.trace && mkdir -p state/disk && printf old >state/1 && printf old >state/2
	read -r lower higher <<<"$(ls -i state/[12] | sort -n | awk '{printf "%s ", $2}')"
	mv "$higher" "state/disk/$1" && mv "$lower" "state/disk/$(echo "$1" | tr ab ba)"
	timeout 300 crashcut trace --server disk=state/disk --checker "$input_directory/check.py" --output job.trace -- \
		sh -c "printf new >state/disk/$1; sync state/disk/$1" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	: >"state/disk/$1"
	"$input_directory/check.py" state && finish_test 2 "CONTROL: the checker passes the real directory with an empty $1"
	timeout 300 crashcut check -j 2 job.trace >check.log 2>&1
}
for name in a b; do
	check_program $name && finish_test 1 "BUG: overwriting $name in place gets: $(head -1 check.log)"
done
finish_test 0 "OK: neither program passes"
