#!/bin/bash
# record must refuse an undeclared variable that is set and that the Go program names, whatever its name.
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

func isSyncDisabled() bool { return os.Getenv("SYNC") == "off" || os.Getenv("MODEL_FLUSH") == "off" }

func runModel(session *stripefs.Session) error {
	file, err := session.Create("/state", stripefs.GetDefaultLayout())
	if err != nil {
		return err
	}
	if err = file.WriteAt([]byte("state"), 0); !isSyncDisabled() {
		err = errors.Join(err, file.Sync())
	}
	err = errors.Join(err, session.SyncDirectory("/"))
	session.Mark("saved")
	return err
}

func restartModel(client *stripefs.Client) error {
	opened, err := client.Open("/state")
	if err != nil {
		return err
	}
	if data, err := client.ReadAll(opened.Entry, 0, -1); err != nil || string(data) != "state" {
		return errors.New("the state is damaged")
	}
	return nil
}

func main() { application.Main(application.Program{Run: runModel, Restart: restartModel, AfterMark: "saved"}) }
E
(cd module && go build -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
# check_program VARIABLE FLAG... returns 3 if record refuses the program.
check_program() {
	env "$1=off" crashcut record "${@:2}" --output job.trace -- ./program >record.log 2>&1 || { echo "$1: refused"; return 3; }
	crashcut check --quiet job.trace >check.log 2>&1
	status=$?
	echo "$*: $(grep -E '^[A-Z]+ job' check.log)"
	return $status
}
check_program SYNC --env SYNC
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with --env SYNC"
check_program MODEL_FLUSH
[ $? = 3 ] || finish_test 2 "CONTROL: record does not refuse the undeclared MODEL_FLUSH"
check_program SYNC && finish_test 1 "BUG: SYNC=off was silently dropped, and the program passes"
finish_test 0 "OK"
