#!/bin/bash
# A traced program that has only gained a sync must be told apart from one whose traced directory has become narrower.
# known-bug
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        io.expect("/disk/file", 0, b"new")
END
# trace_job SYNC_COMMAND
trace_job() {
	mkdir -p data && echo old >data/file || exit 2
	crashcut trace --server disk=data --checker check.star --output job.trace -- sh -c "echo new 1<>data/file; $1 data/file; echo saved" || exit 2
}
trace_job :
crashcut check --json job.trace >baseline.json
[ $? = 1 ] || exit 2
trace_job sync
crashcut check --quiet job.trace --baseline baseline.json >report.txt || exit 2
grep 'application, fixed' report.txt
