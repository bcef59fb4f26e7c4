#!/bin/bash
# Bug: `record` refuses a Go program that creates and removes a directory whose name exists in the working directory of the user
# requires: go
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
mkdir module && cp "$SOURCE_DIRECTORY/go.sum" module/ || finish_test 2 "SETUP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
cat >module/main.go <<'END'
package main

import (
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

func runModel(session *stripefs.Session) error {
	if err := os.MkdirAll("tmp", 0o755); err != nil {
		return err
	}
	defer os.Remove("tmp")
	_, err := session.Create("/f", stripefs.GetDefaultLayout())
	session.Mark("saved")
	return err
}

func main() {
	application.Main(application.Program{Run: runModel, AfterMark: "saved", Restart: func(*stripefs.Client) error { return nil }})
}
END
(cd module && CGO_ENABLED=0 go build -trimpath -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
record_program() { TMPDIR=/tmp crashcut record --output job.trace -- ./program >record.log 2>&1 </dev/null; }
record_program || finish_test 2 "CONTROL: $(cat record.log)"
mkdir tmp
record_program || finish_test 1 "BUG: $(grep -v '^target' record.log)"
finish_test 0 "OK: the program is recorded"
