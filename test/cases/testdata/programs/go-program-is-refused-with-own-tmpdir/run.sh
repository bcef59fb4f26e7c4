#!/bin/bash
# Bug: `record` refuses every Go program with a Restart if TMPDIR is not below /tmp
# requires: go
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
(cd "$SOURCE_DIRECTORY" && CGO_ENABLED=0 go build -trimpath -o "$work_directory/program" ./examples/gorestart) || finish_test 2 "SETUP: go build failed"
TMPDIR=/tmp crashcut record --output control.trace -- ./program >record.log 2>&1 </dev/null || finish_test 2 "CONTROL: $(cat record.log)"
mkdir scratch
TMPDIR=$PWD/scratch crashcut record --output job.trace -- ./program >record.log 2>&1 </dev/null || finish_test 1 "BUG: $(grep -v '^target' record.log)"
finish_test 0 "OK: the example is recorded"
