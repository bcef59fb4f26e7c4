#!/bin/bash
# Bug: A build that damages written data gets ERROR instead of FAILED if the script's restart writes
# requires: go patch
# known-bug
# Exit status: 1 while the bug shows, 0 if the job is FAILED, 2 if the set-up fails.
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "${SOURCE_DIRECTORY:?}" || exit 2
patch -s -o "$work_directory/storage.go" stripefs/storage.go <"$case_directory/clear_tail.patch" || exit 2
echo "{\"Replace\": {\"stripefs/storage.go\": \"$work_directory/storage.go\"}}" >"$work_directory/overlay.json"
go build -trimpath -buildvcs=false -overlay "$work_directory/overlay.json" -o "$work_directory/broken" ./cmd/stripefs || exit 2
cd "$work_directory" || exit 2
crashcut check -q -j 2 --skip-fix-tests --target ./broken "$case_directory/save.star" >report.txt 2>&1
exit_status=$?
[ $exit_status = 1 ] && exit 0
head -c 600 report.txt
grep -q 'audit failed' report.txt || exit 2
echo "BUG: the exit status is $exit_status, expected 1"
exit 1
