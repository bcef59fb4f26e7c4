#!/bin/bash
# record must accept a Go program that has $PWD only in a help text, and refuse one that expands it.
# requires: go
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
mkdir module && cp "$SOURCE_DIRECTORY"/{go.sum,examples/gorestart/main.go} module || exit 2
sed 's|^module .*|module example.com/program|' "$SOURCE_DIRECTORY/go.mod" >module/go.mod
printf 'require lakemoor.example/crashcut v0.0.0\nreplace lakemoor.example/crashcut => %s\n' "$SOURCE_DIRECTORY" >>module/go.mod
export PWD
# record_program PACKAGE EXPRESSION
record_program() {
	printf 'package main\nimport "%s"\nvar _ = %s\n' "$1" "$2" >module/option.go
	CGO_ENABLED=0 go build -C module -trimpath -mod=mod -o ../program . || exit 2
	crashcut record --output job.trace -- ./program </dev/null
}
record_program flag 'flag.String("log", "", "a log file, such as $PWD/model.log")' || exit 1
record_program os 'os.ExpandEnv("$PWD/model.log")' 2>&1 | grep 'the environment variable PWD,' || exit 1
record_program os 'os.Expand("$PWD/model.log", os.Getenv)' 2>&1 | grep 'the environment variable PWD,'
