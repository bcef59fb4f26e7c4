#!/bin/bash
# An accepted loss of a time stamp must not accept the loss of the model state of the same length, between the same synced ranges.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        if not io.holds("/disk/model", 8192, "stamp1"):
            fail("the optional time stamp is stale")
        if not io.holds("/disk/model", 4096, "state1"):
            fail("the model state is lost")
END
cat >save.py <<'END'
import os, sys
file = os.open("data/model", os.O_WRONLY)
os.pwrite(file, b"header", 0); os.pwrite(file, b"trailer", 16384)
for step in sys.argv[1:]:
    if step == "stamp": os.pwrite(file, b"stamp1", 8192)
    if step == "state": os.pwrite(file, b"state1", 4096)
    if step == "fsync": os.fsync(file)
print("saved")
END
trace_job() {
	rm -rf data && mkdir data && head -c 20480 /dev/zero | tr '\0' o >data/model || exit 2
	timeout 300 crashcut trace --server disk=data --checker check.star --output job.trace -- python3 save.py "$@" >/dev/null 2>&1 || exit 2
}
check_job() {
	timeout 300 crashcut check --quiet --parallelism 2 --accepted-risks risks job.trace 2>/dev/null | grep -E '^[A-Z]+ |Damage|Not accepted'
	return "${PIPESTATUS[0]}"
}
trace_job state fsync stamp
"$SOURCE_DIRECTORY/test/cases/testdata/print_rules.sh" job.trace >risks || exit 2
check_job || exit 2
trace_job stamp fsync state
check_job && { echo "BUG: the entry accepts the loss of the model state"; exit 1; }
trace_job stamp state
check_job && exit 2 # Control.
exit 0
