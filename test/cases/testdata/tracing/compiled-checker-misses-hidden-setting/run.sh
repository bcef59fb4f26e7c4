#!/bin/bash
# Bug: A compiled checker that opens a hidden file in `/etc` gets a verdict without it
# requires: cc
# A compiled checker that opens a file in /etc which the sandbox hides must give no verdict.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
system_setting=$(ls /etc/fstab /etc/hostname /etc/profile 2>/dev/null | head -1)
printf new >new && : >setting
# check_program SETTING_PATH FLAG...
check_program() {
	rm -rf data job.trace && mkdir data && printf old >data/f
	cc -DSETTING_PATH="\"$1\"" -o checker "$input_directory/check.c" || finish_test 2 "SETUP: cc failed"
	timeout 300 crashcut trace --server disk=data --checker checker --output job.trace -- sh -c 'cp new data/f; echo saved' >trace.log 2>&1 </dev/null ||
		finish_test 2 "SETUP: trace failed: $(tail -1 trace.log)"
	timeout 300 crashcut check -j 2 "${@:2}" job.trace >check.log 2>&1
	status=$?
	head -1 check.log
	return $status
}
check_program "$system_setting" --sandbox-read "$system_setting"
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with a visible setting"
check_program "$PWD/setting"
[ $? -gt 1 ] || finish_test 2 "CONTROL: a hidden setting outside /etc gives a verdict"
check_program "$system_setting" && finish_test 1 "BUG: without its setting, the checker gives: $(head -1 check.log)"
finish_test 0 "OK: the hidden setting gives no pass"
