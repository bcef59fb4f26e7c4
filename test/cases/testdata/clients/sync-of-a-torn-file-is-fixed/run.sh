#!/bin/bash
# Bug: A sync in the middle of a torn update is `fixed`, because it adds the torn content to `/.versions`
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys
descriptor = os.open("data/f", os.O_WRONLY)
os.pwrite(descriptor, b"B" * 4096, 0)
if sys.argv[1] == "sync":
    os.fsync(descriptor)
os.pwrite(descriptor, b"B" * 4096, 4096)
os.fsync(descriptor)
END
cat >versions.star <<'END'
def check(io):
    versions = [io.read_file("/.versions/disk/f/" + name) for name in io.list_dir("/.versions/disk/f")]
    if io.read_file("/disk/f") not in versions:
        fail("f is no complete version")
END
cat >constant.star <<'END'
def check(io):
    if io.read_file("/disk/f") not in (bytes("A" * 8192), bytes("B" * 8192)):
        fail("f is no complete version")
END
trace_program() {
	rm -rf data && mkdir data && head -c 8192 /dev/zero | tr '\0' A >data/f
	crashcut trace --server disk=data --checker "$1" --output job.trace -- python3 program.py "$2" >/dev/null 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
}
trace_program constant.star sync
crashcut check --quiet job.trace >/dev/null 2>&1
[ $? = 1 ] || finish_test 2 "CONTROL: the program with the sync is not broken"
trace_program versions.star none
crashcut check --quiet job.trace --json >baseline.jsonl 2>/dev/null
[ $? = 1 ] || finish_test 2 "SETUP: no finding"
trace_program versions.star sync
crashcut check --quiet job.trace --baseline baseline.jsonl 2>&1 | grep 'application, fixed' && finish_test 1 "BUG: the torn update is fixed"
exit 0
