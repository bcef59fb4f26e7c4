#!/bin/bash
# A finding that only a new --exclude removes must not be fixed.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved") and io.exists("/disk/file"):
        io.expect("/disk/file", 0, b"new")
END
# trace_job SYNC_COMMAND PATTERN
trace_job() {
	mkdir -p data && echo old >data/file || exit 2
	crashcut trace --server disk=data --exclude "$2" --checker check.star --output job.trace -- \
		sh -c "echo new 1<>data/file; $1 data/file; echo saved" || exit 2
}
trace_job : other
crashcut check --json job.trace >baseline.json
trace_job sync other
crashcut check --quiet job.trace --baseline baseline.json | grep -A 2 'application, absent' | grep 'changed: workload$' || exit 2 # Control.
trace_job : file
crashcut check --quiet job.trace --baseline baseline.json | grep -A 2 'application, absent' | grep 'changed: workload, --exclude$'
