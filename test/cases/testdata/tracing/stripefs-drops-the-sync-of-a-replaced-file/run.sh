#!/bin/bash
# With --stripefs, the sync of a file that a rename has replaced must not be dropped.
# requires: python3
# known-bug
work_directory=$(mktemp -d); trap 'rm -rf "$work_directory"' EXIT; cd "$work_directory" || exit 2
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.star <<'E'
def check(io):
    if io.reached("saved") and io.read_file("/disk/state") == b"old":
        fail("both updates are lost")
E
cat >program.py <<'E'
import os
descriptor = os.open("data/state", os.O_RDWR); os.write(descriptor, b"one")
os.rename("data/next", "data/state"); os.fsync(descriptor); print("saved")
E
check_program() {
	rm -rf data; mkdir data; printf old >data/state; printf two >data/next
	crashcut trace "$1" disk=data --checker check.star -o job.trace -- python3 program.py </dev/null || return 9
	crashcut check -q job.trace
}
check_program --server; report_status control "--server" $? 0
check_program --stripefs; report_status trigger "--stripefs" $? 0
exit $result
