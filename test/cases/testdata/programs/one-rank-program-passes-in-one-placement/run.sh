#!/bin/bash
# A Go program or a traced program with one rank must not be PASSED if it fails in another placement of its directories.
# requires: go cc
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

	"lakemoor.example/crashcut/stripefs"
)

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	session, err := stripefs.Connect()
	requireSuccess(err)
	for _, directory := range os.Args[1:] {
		requireSuccess(session.Mkdir(directory))
	}
	requireSuccess(session.SyncDirectory("/disk"))
	// The bug: no sync of /disk/parts separates the two creations.
	for _, path := range []string{"/disk/parts/0", "/disk/commits/done"} {
		file, err := session.Create(path, stripefs.GetDefaultLayout())
		requireSuccess(err)
		requireSuccess(file.Close())
	}
}
E
cat >traced.c <<'E'
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
	if (chdir("data") != 0) return 1;
	for (int index = 1; index < argument_count; index++) mkdir(arguments[index], 0755);
	fsync(open(".", O_RDONLY));
	close(creat("parts/0", 0644));
	return close(creat("commits/done", 0644));
}
E
cat >check.star <<'E'
def check(io):
    if io.exists("/disk/commits/done") and not io.exists("/disk/parts/0"):
        fail("the commit marker exists without its part")
E
cat check.star - >setup.star <<'E'
def setup(io):
    io.mkdir("/disk")
E
cat setup.star - >script.star <<'E'
def run(io, rank):
    for name in ["parts", "logs", "commits"]:
        io.mkdir("/disk/" + name)
    io.fsync_dir("/disk")
    io.close(io.create("/disk/parts/0"))
    io.close(io.create("/disk/commits/done"))
E
(cd module && go build -mod=mod -o ../program .) && cc traced.c -o traced || finish_test 2 "SETUP: a build failed"
get_verdict() { crashcut check --quiet "$1" 2>/dev/null | grep -E '^[A-Z]+ ' | cut -d' ' -f1; }
get_go_verdict() { crashcut record setup.star --output go.trace -- ./program "${@/#//disk/}" >/dev/null 2>&1 && get_verdict go.trace; }
get_traced_verdict() {
	rm -rf data && mkdir data
	crashcut trace --stripefs disk=data --checker check.star --output traced.trace -- ./traced "$@" >/dev/null 2>&1 && get_verdict traced.trace
}
[ "$(get_verdict script.star)" = FAILED ] || finish_test 2 "CONTROL: the script with the same calls does not fail"
[ "$(get_go_verdict parts commits) $(get_traced_verdict parts commits)" = "FAILED FAILED" ] ||
	finish_test 2 "CONTROL: the programs do not fail without the unused directory"
verdicts="$(get_go_verdict parts logs commits) $(get_traced_verdict parts logs commits)"
case $verdicts in *PASSED*) finish_test 1 "BUG: with one unused directory, the Go program and the traced program are: $verdicts" ;; esac
finish_test 0 "OK: $verdicts"
