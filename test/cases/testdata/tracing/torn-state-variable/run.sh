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
	"os"

	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

var requiresState = flag.Bool("require-state", os.Getenv("REQUIRE_STATE") != "", "refuse a cold start")

func main() {
	flag.Parse()
	application.Main(application.Program{Run: runModel, Restart: restartModel, AfterMark: "saved"})
}

// runModel has the bug: it truncates its only state.
func runModel(session *stripefs.Session) error {
	for range 2 {
		file, err := session.Create("/state", stripefs.GetDefaultLayout())
		if err != nil {
			return err
		}
		if err := errors.Join(file.WriteAt([]byte("valid"), 4094), file.Sync(), file.Close(), session.SyncDirectory("/")); err != nil {
			return err
		}
		session.Mark("saved")
	}
	return nil
}

func isStrict() bool {
	mode, _ := os.ReadFile(flag.Arg(0))
	return string(mode) == "strict\n"
}

func restartModel(client *stripefs.Client) error {
	entry, _ := client.LookupPath("/state")
	if state, _ := client.ReadAll(entry, 0, -1); len(state) > 4096 && state[4095] == 0 && state[4096] != 0 && (*requiresState || isStrict()) {
		return errors.New("/state is invalid")
	}
	return nil
}
GO
go build -C "$SOURCE_DIRECTORY" -buildvcs=false -o "$PWD/model" "$PWD/main.go" || abort_harness "cannot build the program"
crashcut record --output control.trace -- ./model -require-state || abort_harness "cannot record the control"
run_check control.trace
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
mkdir settings && echo lenient >settings/mode
crashcut record --sandbox-read settings --output file.trace -- ./model "$PWD/settings/mode" || abort_harness "cannot record with settings"
run_check --sandbox-read settings file.trace
[ "$exit_status" = 0 ] || abort_harness "unchanged settings give exit status $exit_status, expected 0"
echo strict >settings/mode
run_check --sandbox-read settings file.trace
grep -q 'has changed since the recording' report.txt || { echo "BUG: a changed settings file is not noticed"; exit 1; }
export REQUIRE_STATE=1
crashcut record --output variable.trace -- ./model || exit 0 # The documented refusal.
run_check variable.trace
[ "$exit_status" != 0 ] || { echo "BUG: a program whose restart fails passes"; exit 1; }
