#!/bin/bash
# record --executions must apply the further placements to a Go program.
# requires: go
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
command -v crashcut >/dev/null || finish_test 2 "SETUP: crashcut is not on PATH"
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'kill $process_ids 2>/dev/null; wait; cd / && rm -rf "$work_directory"' EXIT
mkdir module && cp "$SOURCE_DIRECTORY/go.sum" module/ || finish_test 2 "SETUP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
cat >module/main.go <<'E'
package main

import (
	"errors"
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

func runModel(session *stripefs.Session) (err error) {
	for _, directory := range os.Args[1:] {
		err = errors.Join(err, session.Mkdir(directory))
	}
	err = errors.Join(err, session.SyncDirectory("/"))
	// The bug: no sync of /parts separates the two creations.
	for _, path := range []string{"/parts/0", "/commits/done"} {
		_, createErr := session.Create(path, stripefs.GetDefaultLayout())
		err = errors.Join(err, createErr)
	}
	return err
}

func restartModel(client *stripefs.Client) error {
	if _, err := client.Open("/commits/done"); err != nil {
		return nil
	}
	_, err := client.Open("/parts/0")
	return err
}

func main() { application.Main(application.Program{Run: runModel, Restart: restartModel}) }
E
(cd module && go build -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
# check_program EXECUTION_COUNT DIRECTORY...
check_program() {
	crashcut record --executions "$1" --output job.trace -- ./program "${@:2}" >record.log 2>&1 || finish_test 2 "SETUP: $(cat record.log)"
	crashcut check --quiet job.trace >check.log 2>&1
	status=$?
	echo "--executions $*: $(grep -E '^[A-Z]+ |placements' check.log | tr -s ' \n' ' ')"
	return $status
}
check_program 4 /parts /commits
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail if the directories are on different servers"
check_program 1 /parts /logs /commits
check_program 4 /parts /logs /commits
[ $? = 1 ] && finish_test 0 "OK: the other placement was recorded"
finish_test 1 "BUG: --executions 4 has not recorded the placement in which the program fails"
