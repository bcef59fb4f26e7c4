#!/bin/bash
# Bug: `--fail-on new` passes a traced program whose imported module has lost its join, if calls of the same kinds already race
# requires: /usr/bin/python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
result=0
# report_status control|trigger DESCRIPTION ACTUAL EXPECTED
report_status() {
	echo "$1: $2: exit status $3, expected $4"
	if [ "$3" != "$4" ]; then if [ "$1" = control ]; then result=2; elif [ $result = 0 ]; then result=1; fi; fi
}
cat >check.py <<'E'
#!/usr/bin/python3
import sys
content = open(sys.argv[1] + "/disk/f", "rb").read()
if "saved" in open(sys.argv[2]).read():
    if content[0:4] != b"data": sys.exit("the model's data is lost")
    if content[8192:8196] != b"stat": sys.exit("the statistics are lost")
E
chmod +x check.py
# run_gate PROLOGUE OLD_CODE NEW_CODE
run_gate() {
	for version in old new; do
		rm -rf data; mkdir -p data $version; head -c 16384 /dev/zero >data/f
		[ $version = old ] && code=$2 || code=$3
		echo "import mmap, os, threading, time
f = os.open('data/f', os.O_RDWR); $1
$code; print('saved')" >model.py
		crashcut trace --server disk=data --checker check.py -o $version/job.trace -- /usr/bin/python3 -B -c 'import model' >/dev/null 2>&1 || return 9
	done
	crashcut check -q --json old/job.trace >baseline.jsonl
	crashcut check -q new/job.trace --baseline baseline.jsonl --fail-on new >/dev/null
}
data='os.pwrite(f, b"data", 0)' statistics='os.pwrite(f, b"stat", 8192)'
idle='threading.Thread(target=time.sleep, args=(99,), daemon=True).start()'
start="thread = threading.Thread(target=lambda: ($data, os.fsync(f))); thread.start()"
race="threads = [threading.Thread(target=lambda offset: (os.pwrite(f, b'x', offset), os.fsync(f)), args=(offset,)) for offset in (4096, 12288)]"
prologue="$idle; $race; [(thread.start(), time.sleep(0.05)) for thread in threads]; [thread.join() for thread in threads]"
run_gate "$prologue" "$start; thread.join(); $statistics" "$start; time.sleep(0.05); $statistics"
report_status trigger "a sleep in place of the join" $? 1
exit $result
