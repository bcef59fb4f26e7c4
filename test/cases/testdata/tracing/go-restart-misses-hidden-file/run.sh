#!/bin/bash
# Bug: A Go `Restart` is judged without a hidden local file if it uses `os.Readlink`, or if the file is in `/etc`
# A Go Restart that looks for a local file which its sandbox hides must give no verdict, whatever the call and the directory.
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
export PYTHONDONTWRITEBYTECODE=1
mkdir module settings && cp "$input_directory/main.go" module/ && cp "$SOURCE_DIRECTORY/go.sum" module/ || finish_test 2 "SETUP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
: >settings/strict && ln -s strict settings/profile
system_setting=$(ls /etc/hostname /etc/fstab /etc/profile 2>/dev/null | head -1)
# check_program FUNCTION PATH FLAG...
check_program() {
	rm -f job.trace
	(cd module && go build -mod=mod -ldflags "-X main.settingPath=$2" -o ../program .) || finish_test 2 "SETUP: go build failed"
	timeout 300 crashcut record "${@:3}" --output job.trace -- ./program "$1" >check.log 2>&1 </dev/null || return 3
	timeout 300 crashcut check -j 2 "${@:3}" job.trace >check.log 2>&1
	status=$?
	echo "$1 $(basename "$2"): $(grep -E '^[A-Z]+ job' check.log)"
	return $status
}
check_program readlink "$PWD/settings/profile" --sandbox-read "$PWD/settings"
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with a visible setting"
check_program open "$PWD/settings/strict"
[ $? -gt 1 ] || finish_test 2 "CONTROL: opening a hidden file of the user gives a verdict"
passed_count=0
check_program readlink "$PWD/settings/profile" && passed_count=$((passed_count + 1))
check_program open "$system_setting" && passed_count=$((passed_count + 1))
[ $passed_count = 0 ] && finish_test 0 "OK: neither hidden setting gives a pass"
finish_test 1 "BUG: the broken program passes with $passed_count of 2 hidden settings"
