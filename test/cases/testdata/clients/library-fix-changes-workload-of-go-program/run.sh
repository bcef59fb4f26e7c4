#!/bin/bash
# An unchanged Go program on a corrected checkpoint library is the same workload on another build, so its finding is fixed.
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
	"bytes"

	"lakemoor.example/crashcut/checkpoint"
	"lakemoor.example/crashcut/stripefs"
	"lakemoor.example/crashcut/stripefs/application"
)

const layout = checkpoint.SharedFile

func runModel(session *stripefs.Session) error {
	return checkpoint.Save(session, bytes.Repeat([]byte("field"), 100), checkpoint.Options{Directory: "/run", Step: 1, Layout: layout, Keep: 2})
}

func main() {
	application.Main(application.Program{Run: runModel, Restart: func(*stripefs.Client) error { return nil }})
}
E
# The library under test omits the sync of a shared file. crashcut is unchanged.
library_path=$(realpath "$SOURCE_DIRECTORY")/checkpoint/save.go
sed '/^func (s \*saver) writeData/,/^}/s/^\treturn file.Sync()/\tif s.step.Layout == SharedFile {\n\t\treturn nil\n\t}\n&/' "$library_path" >save.go
cmp -s save.go "$library_path" && finish_test 2 "SETUP: writeData has changed"
echo "{\"Replace\": {\"$SOURCE_DIRECTORY/checkpoint/save.go\": \"$PWD/save.go\"}}" >overlay.json
# check_build BUILD_FLAG CHECK_FLAG...
check_build() {
	(cd module && go build -mod=mod "$1" -o ../program .) || finish_test 2 "SETUP: go build failed"
	crashcut record --output model.trace -- ./program >record.log 2>&1 || finish_test 2 "SETUP: $(cat record.log)"
	crashcut check --quiet --json "${@:2}" model.trace >result.json 2>check.log
	grep -o '"changes":{[^}]*}' result.json
}
check_build -overlay="$PWD/overlay.json"
grep -q '"layer":"checkpoint"' result.json && cp result.json baseline.json || finish_test 2 "SETUP: the broken library has no finding"
# The control is the same call in a script, on the same two builds of the library.
printf 'def run(io, rank):\n    io.checkpoint("/run", 1, b"field" * 100, layout = "shared-file")\n' >script.star
(cd "$SOURCE_DIRECTORY" && CGO_ENABLED=0 go build -trimpath -overlay="$work_directory/overlay.json" -o "$work_directory/broken" ./cmd/stripefs) ||
	finish_test 2 "SETUP: go build failed"
crashcut check --quiet --json --target broken script.star >script.json 2>check.log
crashcut check --quiet --json --baseline script.json script.star 2>check.log | grep -o '"changes":{[^}]*"fixed"}' ||
	finish_test 2 "CONTROL: the finding of the script is not fixed"
check_build -overlay= --baseline baseline.json | grep fixed && finish_test 0 "OK"
crashcut check --quiet --baseline baseline.json model.trace 2>&1 | grep -E 'absent|Because'
finish_test 1 "BUG: the program is unchanged, but the report says that its workload has changed"
