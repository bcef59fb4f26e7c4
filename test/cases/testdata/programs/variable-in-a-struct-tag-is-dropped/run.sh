#!/bin/bash
# Bug: record drops a variable with a short name that a Go program has only in a struct tag or in a text for os.ExpandEnv
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
# requires: go
export NO_COLOR=1 CGO_ENABLED=0
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || finish_test 2 "SET-UP: no crashcut"
trap 'cd /; rm -rf "$work_directory"' EXIT
mkdir module empty && cp "$SOURCE_DIRECTORY/go.sum" "$SOURCE_DIRECTORY/test/cases/testdata/programs/record-refuses-private-listing-and-child-pipe/main.go" module/ || finish_test 2 "SET-UP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
go build -C module -trimpath -mod=mod -o ../program . || finish_test 2 "SET-UP: go build failed"
record_flags=() is_wrong=
# check_program ARGUMENT... returns 2 if record refuses the program, and otherwise the status of check.
check_program() {
	crashcut record "${record_flags[@]}" --output "$work_directory/job.trace" -- "$work_directory/program" "$@" >"$work_directory/record.log" 2>&1 || return 2
	crashcut check --quiet --skip-fix-tests "$work_directory/job.trace" >"$work_directory/check.log" 2>&1 </dev/null
}
record_flags=(--env SYNC=sync=false)
check_program tag </dev/null
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with its settings"
record_flags=()
test_method() { check_program "$@" && is_wrong=1 && echo "$*: $(grep -m1 -E '^[A-Z]{5,} ' check.log)"; }
SYNC=sync=false test_method tag </dev/null
DEBUG=sync=false test_method expand </dev/null
[ -z "$is_wrong" ] || finish_test 1 "BUG: the broken program passes without its settings"
finish_test 0 OK
