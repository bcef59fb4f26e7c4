#!/bin/bash
# record --executions 3 of a correct Go program in which a rank polls for a file must end if a script supplies the check.
# requires: go
# known-bug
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
	"log"
	"os"
	"time"

	"lakemoor.example/crashcut/stripefs"
)

func main() {
	session, err := stripefs.Connect()
	if err != nil {
		log.Fatal(err)
	}
	if session.GetRank() == 0 {
		if _, err := session.Create("/ready", stripefs.GetDefaultLayout()); err != nil {
			log.Fatal(err)
		}
		return
	}
	for {
		if _, err := session.Open("/ready"); err == nil {
			break
		}
		if counter, err := os.OpenFile(os.Args[1], os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err == nil { // One byte counts each failed poll.
			_, _ = counter.WriteString("x")
			_ = counter.Close()
		}
		time.Sleep(time.Microsecond)
	}
	if err := session.SyncDirectory("/"); err != nil {
		log.Fatal(err)
	}
	session.Mark("saved")
}
E
cat >check.star <<'E'
def check(io):
    if io.reached("saved") and not io.exists("/ready"):
        fail("/ready is lost")
E
cat check.star - >script.star <<'E'
ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/ready")
        return
    while io.attempt(io.open, "/ready") != None:
        pass
    io.fsync_dir("/")
    io.mark("saved")
E
(cd module && go build -mod=mod -o ../program .) || finish_test 2 "SETUP: go build failed"
timeout 20 crashcut check --quiet script.star >check.log 2>&1 || finish_test 2 "CONTROL: the equal script does not pass"
timeout 20 crashcut record --ranks 2 --executions 3 --output job.trace -- ./program "$PWD/control" >record.log 2>&1 ||
	finish_test 2 "CONTROL: the program is not recorded without the script"
poll_limit=${POLL_LIMIT:-5000}
: >polls
timeout 45 crashcut record check.star --ranks 2 --executions 3 --output job.trace -- ./program "$PWD/polls" >record.log 2>&1 &
process_ids=$!
while kill -0 $process_ids 2>/dev/null; do
	[ "$(wc -c <polls)" -gt "$poll_limit" ] && finish_test 1 "BUG: the recording still runs after $poll_limit failed polls; without the script it needs $(cat control 2>/dev/null | wc -c)"
	sleep 0.2
done
wait $process_ids || finish_test 1 "BUG: record has failed or timed out after $(wc -c <polls) polls: $(cat record.log)"
finish_test 0 "OK"
