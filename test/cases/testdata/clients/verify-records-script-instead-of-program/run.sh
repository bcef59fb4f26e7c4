#!/bin/bash
# verify records the unused run of a script in place of the Go program, and says fixed.
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up fails.
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2
unset CRASHCUT_CONFIG
cat >main.go <<'END'
package main

import (
	"log"

	"lakemoor.example/crashcut/stripefs"
)

func main() {
	session, err := stripefs.Connect()
	if err == nil {
		_, err = session.Create("/state", stripefs.GetDefaultLayout()) // No sync follows.
	}
	if err != nil {
		log.Fatal(err)
	}
	session.Mark("saved")
}
END
cat >model.star <<'END'
def run(io, rank):
    io.create("/state")
    io.fsync_dir("/")
    io.mark("saved")

def check(io):
    if io.reached("saved") and not io.exists("/state"):
        fail("/state is missing")
END
export CGO_ENABLED=0
go build -C "$SOURCE_DIRECTORY" -trimpath -buildvcs=false -o "$PWD/program" "$PWD/main.go" || exit 2
go build -C "$SOURCE_DIRECTORY" -trimpath -buildvcs=false -ldflags '-s -w -buildid=other' -o "$PWD/rebuilt" ./cmd/stripefs || exit 2
crashcut record --output t.trace model.star -- ./program || exit 0 # A refusal is right too.
crashcut check -q t.trace --witness-directory witnesses >/dev/null; [ $? = 1 ] || exit 2
crashcut record --target ./rebuilt --output control.trace model.star -- ./program || exit 2
crashcut check -q --target ./rebuilt control.trace >/dev/null; [ $? = 1 ] || exit 2
crashcut verify -q --target ./rebuilt witnesses/*.witness >report.txt || exit 0
tail -n 1 report.txt
echo "BUG: verify says fixed, but the program fails on that build"; exit 1
