#!/bin/bash
# An unchanged program loses its accepted risk if a logged duration gains a digit. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved") and b"finished" not in io.read_file("/disk/log"):
        fail("the log lacks its last line")
END
cat >save.py <<'END'
import os, sys
with open("data/log", "a") as log:
    print("step 1 took", sys.argv[1], "s", file=log, flush=True)
    os.fsync(log.fileno())
    print("finished after", sys.argv[1], "s", file=log)
print("saved")
END
trace_job() {
	rm -rf data && mkdir data && : >data/log || exit 2
	crashcut trace --server disk=data --checker check.star --output job.trace -- python3 save.py "$1" >/dev/null 2>&1 || exit 2
}
trace_job 9.7
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
trace_job 9.8
crashcut check --quiet --accepted-risks risks job.trace >/dev/null || exit 2 # Control.
trace_job 10.1
crashcut check --quiet --accepted-risks risks job.trace || { echo "BUG: the entry of an unchanged program is revoked"; exit 1; }
