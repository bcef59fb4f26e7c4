#!/bin/bash
# With --stripefs, a missing join of a thread that syncs must fail.
# requires: python3
work_directory=$(mktemp -d); trap 'rm -rf "$work_directory"' EXIT; cd "$work_directory" || exit 2
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.py <<'E'
#!/usr/bin/env python3
import os, sys
disk = sys.argv[1] + "/disk/"
content = open(disk + "f", "rb").read()
if content[:4] == b"head" and content[8192:8196] != b"data": sys.exit("the header refers to a lost record")
if os.path.exists(disk + "z/marker") and not os.path.exists(disk + "a/part"): sys.exit("the marker exists without the part")
E
chmod +x check.py
cat >program.py <<'E'
import os, sys, threading, time
scenario, variant = sys.argv[1:]
if scenario == "file":
    descriptor = os.open("data/f", os.O_RDWR); os.pwrite(descriptor, b"data", 8192)
else:
    open("data/a/part", "w").close(); descriptor = os.open("data/a", os.O_RDONLY)
if variant != "unsynced":
    thread = threading.Thread(target=os.fsync, args=(descriptor,)); thread.start()
    thread.join() if variant == "joined" else time.sleep(0.3)  # Without the join, the commit does not wait for the sync.
if scenario == "file":
    os.pwrite(descriptor, b"head", 0)
else:
    open("data/z/marker", "w").close()
E
# check_program FLAG SCENARIO VARIANT [TRACE_FLAG...]
check_program() {
	rm -rf data; mkdir -p data/a data/z; head -c 16384 /dev/zero >data/f
	timeout 100 crashcut trace "$1" disk=data "${@:4}" --checker check.py -o job.trace -- python3 program.py "$2" "$3" 2>/dev/null || return 9
	timeout 100 crashcut check -q job.trace 2>&1 | grep -E '^(PASSED|BOUNDED|FAILED|ERROR)'; return "${PIPESTATUS[0]}"
}
for scenario in file directory; do
	check_program --server $scenario unjoined --model unordered; report_status control "$scenario, --server, no join" $? 1
	check_program --stripefs $scenario unsynced; report_status control "$scenario, --stripefs, no sync" $? 1
	check_program --stripefs $scenario joined; report_status control "$scenario, --stripefs, join" $? 0
	check_program --stripefs $scenario unjoined; report_status trigger "$scenario, --stripefs, no join" $? 1
done
exit $result
