#!/bin/bash
# record must refuse a Go program that lists a directory of the user which its sandbox hides.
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
	"path/filepath"
	"strings"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

// isSyncDisabled reads the files that match the pattern in the first argument.
func isSyncDisabled() bool {
	paths, _ := filepath.Glob(os.Args[1])
	for _, path := range paths {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), "sync=off") {
			return true
		}
	}
	return false
}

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
mkdir settings && echo sync=off >settings/io.conf
# check_program PATTERN FLAG... returns 3 if record refuses the program.
check_program() {
	crashcut record "${@:2}" --output job.trace -- ./program "$1" >record.log 2>&1 || { echo "$1: refused"; return 3; }
	crashcut check --quiet "${@:2}" job.trace >check.log 2>&1
	status=$?
	echo "$*: $(grep -E '^[A-Z]+ job' check.log)"
	return $status
}
check_program "$PWD/settings/*.conf" --sandbox-read "$PWD/settings"
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with its settings"
check_program "$PWD/settings/io.conf"
[ $? = 3 ] || finish_test 2 "CONTROL: record does not refuse the lookup of a hidden file"
check_program "$PWD/settings/*.conf" && finish_test 1 "BUG: the program was recorded without its settings, and passes"
finish_test 0 "OK"
