#!/bin/bash
# Bug: record refuses a correct Go program that lists os.TempDir(), or whose child process reads a pipe of its own
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
# requires: go
export NO_COLOR=1 CGO_ENABLED=0
input_directory=$(cd "$(dirname "$0")" && pwd)
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "SET-UP: no crashcut"
trap 'cd /; rm -rf "$work_directory"' EXIT
mkdir module empty && cp "$SOURCE_DIRECTORY/go.sum" "$input_directory/main.go" module/ || finish_test 2 "SET-UP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
go build -C module -trimpath -mod=mod -o ../program . || finish_test 2 "SET-UP: go build failed"
record_flags=() is_wrong=
# check_program ARGUMENT... returns 2 if record refuses the program, and otherwise the status of check.
check_program() {
	crashcut record "${record_flags[@]}" --output "$work_directory/job.trace" -- "$work_directory/program" "$@" >"$work_directory/record.log" 2>&1 || return 2
	crashcut check --quiet --skip-fix-tests "$work_directory/job.trace" >"$work_directory/check.log" 2>&1 </dev/null
}
export HOME=$work_directory/empty
mkdir project && cd project || exit 2
check_program spill-files </dev/null || finish_test 2 "CONTROL: the program does not pass in an empty working directory"
check_program child-pipe </dev/null || finish_test 2 "CONTROL: the program does not pass with /dev/null as the standard input"
test_method() { check_program "$@" || { is_wrong=1; echo "$1: $(grep -m1 'the program' ../record.log)"; }; }
echo notes >README.md
test_method spill-files </dev/null
printf 'first\nsecond\n' >../configurations.txt
test_method child-pipe <../configurations.txt
[ -z "$is_wrong" ] || finish_test 1 "BUG: record refuses a correct program that has no hidden input"
finish_test 0 OK
