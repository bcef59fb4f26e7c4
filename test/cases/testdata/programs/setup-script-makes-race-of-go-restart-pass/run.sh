#!/bin/bash
# A Go program of two ranks whose Restart fails in some schedule must not be PASSED because a script supplies its setup.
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
	"fmt"
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

// runModel replaces the replica of each rank. The bug: no barrier keeps the two replacements apart.
func runModel(session *stripefs.Session) (err error) {
	for index := range 8 * session.GetRank() { // Rank 1 has other work first, so it is late in the first schedule.
		err = errors.Join(err, session.Mkdir(fmt.Sprint("/work.", index)))
	}
	path := fmt.Sprint("/replica.", session.GetRank())
	err = errors.Join(err, session.Unlink(path))
	if len(os.Args) > 1 { // The control forces the failing schedule.
		err = errors.Join(err, session.Barrier())
	}
	_, createErr := session.Create(path, stripefs.GetDefaultLayout())
	return errors.Join(err, createErr, session.SyncDirectory("/"))
}

func restartModel(client *stripefs.Client) error {
	_, err := client.Open("/replica.0")
	if err != nil {
		_, err = client.Open("/replica.1")
	}
	return err
}

func main() { application.Main(application.Program{Run: runModel, Restart: restartModel}) }
E
cat >setup.star <<'E'
def setup(io):
    io.close(io.create("/replica.0"))
    io.close(io.create("/replica.1"))
E
cat setup.star - >check.star <<'E'
def check(io):
    if not io.exists("/replica.0") and not io.exists("/replica.1"):
        fail("no replica exists")
E
(cd module && go build -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
# check_program SCRIPT EXECUTION_COUNT ARGUMENT...
check_program() {
	crashcut record "$1" --ranks 2 --executions "$2" --output job.trace -- ./program "${@:3}" >record.log 2>&1 || finish_test 2 "SETUP: $(cat record.log)"
	crashcut check --quiet --require-complete job.trace >check.log 2>&1
	status=$?
	echo "$1 --executions ${*:2}: $(grep -E '^[A-Z]+ job' check.log)"
	return $status
}
check_program check.star 3
[ $? = 1 ] || finish_test 2 "CONTROL: the same test as a script's check does not fail"
check_program setup.star 1 forced
[ $? = 1 ] || finish_test 2 "CONTROL: the Restart does not fail in the forced schedule"
check_program setup.star 1
[ $? = 3 ] || finish_test 2 "CONTROL: one execution is not BOUNDED"
check_program setup.star 3 && finish_test 1 "BUG: the racing program is PASSED without a bound"
finish_test 0 "OK"
