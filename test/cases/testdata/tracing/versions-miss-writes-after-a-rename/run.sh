#!/bin/bash
# With --stripefs, /.versions must have the writes through a descriptor after a rename.
# requires: python3
work_directory=$(mktemp -d); trap 'rm -rf "$work_directory"' EXIT; cd "$work_directory" || exit 2
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.star <<'E'
def check(io):
    versions = [io.read_file("/.versions/disk/state/" + name) for name in io.list_dir("/.versions/disk/state")]
    data = io.read_file("/disk/state")
    if data not in versions:
        fail("the content %r is none of the versions %r" % (data, versions))
E
cat >program.py <<'E'
import os, sys
descriptor = os.open("data/state.tmp", os.O_RDWR | os.O_CREAT)
os.write(descriptor, b"one"); os.fsync(descriptor)
os.rename("data/state.tmp", "data/state"); os.fsync(os.open("data", os.O_RDONLY))
if sys.argv[1] == "reopen":
    os.close(descriptor); descriptor = os.open("data/state", os.O_RDWR)
os.pwrite(descriptor, b"two", 0); os.fsync(descriptor)
E
check_program() {
	rm -rf data; mkdir data; printf old >data/state
	timeout 60 crashcut trace "$1" disk=data --checker check.star -o job.trace -- python3 program.py "$2" 2>/dev/null || return 9
	timeout 60 crashcut check -q job.trace 2>&1 | grep -E '^(PASSED|FAILED|ERROR)|Damage|first  '; return "${PIPESTATUS[0]}"
}
check_program --server keep; report_status control "--server, descriptor stays open" $? 0
check_program --stripefs reopen; report_status control "--stripefs, file is reopened" $? 0
check_program --stripefs keep; report_status trigger "--stripefs, descriptor stays open" $? 0
exit $result
