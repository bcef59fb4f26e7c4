#!/bin/bash
# On models whose recovery discards unsynced data, an interpreter error is an error in the script only if it needs no crash.
set -u
work_directory=$(mktemp -d) || exit 2
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || exit 2

# require_status EXPECTED FUNCTION STATEMENT
require_status() {
	cat >counter.star <<SCRIPT
def setup(io):
    io.write(io.create("/counter"), 0, "1")
def run(io, rank):
    io.write(io.create("/next"), 0, "2")
    io.rename("/next", "/counter")
def $2(io):
    $3
SCRIPT
	for engine in classes explicit; do
		for model in ext4-writeback posix; do
			crashcut check --quiet --parallelism 1 --skip-fix-tests --engine $engine --model $model counter.star >report.txt 2>&1
			status=$?
			[ $status = "$1" ] || { echo "$engine, $model, $2, $3: status $status, expected $1"; cat report.txt; exit 1; }
		done
	done
}

require_status 5 check 'io.read_file("/counter") + 1'
require_status 5 restart 'io.read(io.open("/counter"), 0, 1) + 1'
require_status 1 check 'int(str(io.read_file("/counter")))'
require_status 1 restart 'int(str(io.read(io.open("/counter"), 0, 1)))'
