#!/bin/bash
# Bug: record silently drops a local file of a Go program that uses filepath.Abs, lists its working directory or /tmp, or reads the standard input
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# requires: go
export NO_COLOR=1
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory" $staging_directory' EXIT
mkdir module && cp "$SOURCE_DIRECTORY/go.sum" module/ || finish_test 2 "SETUP: SOURCE_DIRECTORY is not a checkout"
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
cat >module/main.go <<'END'
package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

// readSettings returns the optional settings at path, or nil. method selects how the program finds them.
func readSettings(method, path string) (settings []byte) {
	switch method {
	case "absolute":
		path, _ = filepath.Abs(path)
	case "mkdir-glob":
		os.MkdirAll(filepath.Dir(path), 0o755)
		fallthrough
	case "glob":
		if matches, _ := filepath.Glob(path); len(matches) > 0 {
			path = matches[0]
		}
	case "stdin":
		settings, _ = io.ReadAll(os.Stdin)
		return settings
	}
	settings, _ = os.ReadFile(path)
	return settings
}

func runModel(session *stripefs.Session) error {
	file, err := session.Create("/f", stripefs.GetDefaultLayout())
	if err != nil {
		return err
	}
	if err = file.WriteAt([]byte("new"), 0); string(readSettings(os.Args[1], os.Args[2])) != "sync=false" {
		err = errors.Join(err, file.Sync())
	}
	err = errors.Join(err, session.SyncDirectory("/"))
	session.Mark("saved")
	return err
}

func restartModel(client *stripefs.Client) error {
	opened, err := client.Open("/f")
	if err != nil {
		return err
	}
	if data, _ := client.ReadAll(opened.Entry, 0, 3); string(data) != "new" {
		return errors.New("/f lacks the saved data")
	}
	return nil
}

func main() {
	application.Main(application.Program{Run: runModel, AfterMark: "saved", Restart: restartModel})
}
END
(cd module && CGO_ENABLED=0 go build -trimpath -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
staging_directory=$(mktemp -p /tmp settings.XXXXXX.conf)
mkdir settings && printf sync=false | tee model.conf settings/model.conf >"$staging_directory"
# check_program METHOD PATH [FLAG...] returns 2 if record refuses the program, and otherwise the status of check.
check_program() {
	crashcut record "${@:3}" --output job.trace -- ./program "$1" "$2" >record.log 2>&1 <model.conf || return 2
	crashcut check --quiet -j 2 "${@:3}" job.trace >check.log 2>&1
}
check_program plain "$PWD/model.conf" --sandbox-read "$PWD/model.conf"
[ $? = 1 ] || finish_test 2 "CONTROL: the program does not fail with its settings"
check_program plain model.conf
[ $? = 2 ] || finish_test 2 "CONTROL: record accepts a plain read of a hidden file"
is_wrong=
test_method() { check_program "$@" && is_wrong=1 && echo "$1 $2: $(grep -m1 -E '^[A-Z]+ ' check.log)"; }
test_method absolute model.conf
test_method glob '*.conf'
test_method glob "$PWD/*.conf"
test_method mkdir-glob 'settings/*.conf'
test_method glob '/tmp/settings.*.conf'
test_method stdin -
crashcut record --output job.trace -- ./program stdin - >record.log 2>&1 </dev/null || finish_test 1 "BUG: record refuses an empty standard input"
check_program mkdir-glob 'new/*.conf' || finish_test 1 "BUG: the listing of a directory that only the program has does not pass"
[ -z "$is_wrong" ] || finish_test 1 "BUG: the broken program passes without its settings"
finish_test 0 "OK: record refuses the program, or check finds its bug"
