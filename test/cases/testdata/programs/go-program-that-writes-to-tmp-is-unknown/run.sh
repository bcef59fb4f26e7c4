#!/bin/bash
# Bug: A Go program that writes to /tmp in main is recorded, but check is UNKNOWN, because a target has no /tmp
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# requires: go
# known-bug
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
mkdir module && cp "$SOURCE_DIRECTORY/go.sum" module/ || finish_test 2 "SETUP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
cat >module/main.go <<'END'
package main

import (
	"log"
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

func runModel(session *stripefs.Session) error {
	_, err := session.Create("/f", stripefs.GetDefaultLayout())
	return err
}

func main() {
	directory := os.TempDir()
	if os.Args[1] == "literal" {
		directory = "/tmp"
	}
	file, err := os.CreateTemp(directory, "model-log")
	if err != nil {
		log.Fatal(err)
	}
	os.Remove(file.Name())
	application.Main(application.Program{Run: runModel, Restart: func(*stripefs.Client) error { return nil }})
}
END
(cd module && CGO_ENABLED=0 go build -trimpath -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
# check_program METHOD returns the status of check.
check_program() {
	crashcut record --output job.trace -- ./program "$1" </dev/null || finish_test 2 "SETUP: record failed for $1"
	crashcut check --quiet -j 2 job.trace
}
check_program variable || finish_test 2 "CONTROL: the program does not pass with TMPDIR"
check_program literal
case $? in
0) finish_test 0 "OK: the program passes" ;;
3) finish_test 1 "BUG: a correct program is UNKNOWN" ;;
*) finish_test 2 "SETUP: check has an unexpected status" ;;
esac
