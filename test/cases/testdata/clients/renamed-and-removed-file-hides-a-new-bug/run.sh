#!/bin/bash
# Bug: a new bug in another file is `known` if the program renames each file to one work name, processes it and removes it
# requires: gzip
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    for name in ("/disk/a", "/disk/b"):
        if io.exists(name) and io.read_file(name) not in (b"old\n", b"new\n"):
            fail("damaged file")
END
# trace_program FILE_NAME COMMAND rewrites FILE_NAME in place, renames it to work, runs COMMAND and removes work.
trace_program() {
	rm -rf data && mkdir data && echo old >data/a && echo old >data/b
	crashcut trace --server disk=data --checker check.star --output job.trace -- \
		sh -c "cd data; echo new >$1; mv $1 work; $2; rm work" </dev/null || exit 2
}
# compare_programs COMMAND returns the status of the gate for the bug in b, against a baseline with the bug in a.
compare_programs() {
	trace_program a "$1"
	crashcut check -q --json job.trace >baseline.jsonl
	[ $? = 1 ] || exit 2
	trace_program b "$1"
	crashcut check --baseline baseline.jsonl --fail-on new job.trace
}
compare_programs true
[ $? = 1 ] || exit 2 # Control: no write between the rename and the removal.
compare_programs 'gzip <work >archive.gz'
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
