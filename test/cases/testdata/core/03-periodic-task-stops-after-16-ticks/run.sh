#!/usr/bin/env bash
# Exit status: 1 if the bug shows, 0 if the product is right, 2 if the set-up fails.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
command -v crashcut >/dev/null && command -v stripefs >/dev/null || abort_harness "crashcut or stripefs is not on PATH"
case_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter the work directory"

# run_check ARGUMENT... prints the start of the report and sets exit_status.
run_check() {
	echo "--- crashcut check $*"
	timeout 300 crashcut check -q -j 3 "$@" >report.txt 2>&1
	exit_status=$?
	grep -v '^target: ' report.txt | head -n 16 | cut -c 1-220
}

# Build server.go and the shared store_main.go as a target in a module of its own, like examples/kvstore.
[ -f "${SOURCE_DIRECTORY:-}/go.mod" ] || abort_harness "SOURCE_DIRECTORY is not a checkout"
cp "$case_directory"/{server.go,../../store_main.go} "$SOURCE_DIRECTORY"/examples/kvstore/go.{mod,sum} . &&
	go mod edit -replace "lakemoor.example/crashcut=$SOURCE_DIRECTORY" &&
	CGO_ENABLED=0 go build -trimpath -buildvcs=false -o store . || abort_harness "cannot build the target"

./store age-10 control.trace && ./store age-30 plain.trace || abort_harness "cannot record"
run_check --target ./store control.trace
[ "$exit_status" = 1 ] || abort_harness "the control has exit status $exit_status, expected 1"
run_check --target ./store plain.trace
case $exit_status in
0) ;;
1 | 3) echo "OK: the job did not pass"; exit 0 ;;
*) abort_harness "crashcut check has exit status $exit_status" ;;
esac
echo "BUG: the job passes"
exit 1
