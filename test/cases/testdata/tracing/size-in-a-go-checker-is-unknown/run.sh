#!/bin/bash
# Bug: A correct program is UNKNOWN if its checker, written in Go, takes the size of an unsynced file
# Exit status: 1 while the bug shows, 0 if crashcut is correct, 2 if the set-up or the control fails.
# requires: go dd
# known-bug
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >checker.go <<'END'
package main

import "os"

func main() {
	if info, err := os.Stat(os.Args[1] + "/disk/file"); err != nil || info.Size() == 0 {
		os.Exit(1)
	}
}
END
CGO_ENABLED=0 go build -o checker checker.go || finish_test 2 "SETUP: go build failed"
# check_overwrite PAGE_COUNT returns the status of check.
check_overwrite() {
	rm -rf data && mkdir data && truncate -s $(($1 * 4096)) data/file && tr '\0' x <data/file >next || finish_test 2 "SETUP: cannot write the files"
	crashcut trace --server disk=data --checker checker --output job.trace -- dd if=next of=data/file bs=1M conv=notrunc status=none ||
		finish_test 2 "SETUP: trace failed"
	crashcut check --quiet -j 2 --run-budget 64 job.trace
}
check_overwrite 2 || finish_test 2 "CONTROL: an overwrite of 2 pages does not pass"
check_overwrite 20
case $? in
0) finish_test 0 "OK: the size does not depend on the sectors" ;;
3) finish_test 1 "BUG: an overwrite of 20 pages is UNKNOWN" ;;
*) finish_test 2 "SETUP: check has an unexpected status" ;;
esac
