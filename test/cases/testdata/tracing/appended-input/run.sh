#!/usr/bin/env bash
# Exit status: 0 if the product is right, 1 if the bug shows, 2 if the set-up fails.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) && cd "$work_directory" || abort_harness "cannot create work_directory"
trap 'rm -rf "$work_directory"' EXIT

# run_check ARGUMENT... prints the start of the report and sets exit_status.
run_check() {
	timeout 300 crashcut check -q -j 2 --skip-fix-tests "$@" >report.txt 2>&1
	exit_status=$?
	grep -v '^target: ' report.txt | head -n 8 | cut -c 1-200
}

cat >main.go <<'GO'
package main

import (
	"errors"
	"flag"
	"log"
	"os"
	"strings"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

var (
	catalogPath   = flag.String("catalog", "", "local file with the paths that a restart needs")
	opensToAppend = flag.Bool("append", true, "keep the catalog open for new paths")
)

func main() {
	flag.Parse()
	catalog, err := os.ReadFile(*catalogPath)
	if err != nil {
		log.Fatal(err)
	}
	if *opensToAppend {
		file, err := os.OpenFile(*catalogPath, os.O_RDWR|os.O_APPEND, 0)
		if err != nil {
			log.Fatal(err)
		}
		defer file.Close()
	}
	application.Main(application.Program{Run: runModel, AfterMark: "saved", Restart: func(client *stripefs.Client) error {
		for _, path := range strings.Fields(string(catalog)) {
			entry, _ := client.LookupPath(path)
			if state, _ := client.ReadAll(entry, 0, -1); string(state) != "valid" {
				return errors.New(path + " is invalid")
			}
		}
		return nil
	}})
}

// runModel has the bug: it does not sync /state.
func runModel(session *stripefs.Session) error {
	file, err := session.Create("/state", stripefs.GetDefaultLayout())
	if err != nil {
		return err
	}
	err = errors.Join(file.WriteAt([]byte("valid"), 0), file.Close(), session.SyncDirectory("/"))
	session.Mark("saved")
	return err
}
GO
go build -C "$SOURCE_DIRECTORY" -buildvcs=false -o "$PWD/model" "$PWD/main.go" || abort_harness "cannot build the program"
catalog=$PWD/catalog.txt
echo /state >"$catalog" && touch -d '1 hour ago' "$catalog"
crashcut record --sandbox-read "$catalog" --output control.trace -- ./model -catalog "$catalog" -append=false || abort_harness "cannot record the control"
run_check --sandbox-read "$catalog" control.trace
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
crashcut record --sandbox-read "$catalog" --output append.trace -- ./model -catalog "$catalog" || exit 0 # A refusal is no false pass.
run_check --sandbox-read "$catalog" append.trace
[ "$exit_status" != 0 ] || { echo "BUG: a program without an fsync passes"; exit 1; }
