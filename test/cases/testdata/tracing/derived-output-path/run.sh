#!/bin/bash
# A Go program must be recorded if its main function derives the path of a log in another directory from its arguments.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir logs && go build -C "$SOURCE_DIRECTORY" -buildvcs=false -o "$PWD/fields" ./cmd/crashcut/testdata/fields || exit 2
crashcut record --output job.trace -- ./fields -log="$PWD/logs" -log-suffix=/run.log
status=$?
grep saved logs/run.log || exit 2
[ $status = 0 ]
