#!/bin/bash
# A Go program must be recorded if its main function derives the path of a log from its arguments.
# A log outside its sandbox must give an error that names the cause.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir logs && go build -C "$SOURCE_DIRECTORY" -buildvcs=false -o "$PWD/fields" ./cmd/crashcut/testdata/fields || exit 2
crashcut record --output job.trace -- ./fields -log=. -log-suffix=/run.log || exit 1
crashcut record --output job.trace -- ./fields -log="$PWD/logs" -log-suffix=/run.log 2>&1 | grep 'only to its empty working directory'
