#!/bin/bash
# Bug: an unchanged concurrent program fails `--fail-on new` if its threads run in another order
# known-bug: timing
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
cat >check.sh <<'E'
#!/bin/sh
for name in $(sed -n 's/saved //p' "$2"); do grep -qa "$name" "$1/disk/f" || exit 1; done
E
chmod +x check.sh
cat >program.py <<'E'
import os, sys, threading, time
NAMES = ["ocean", "wind", "ice"]
descriptor = os.open("data/f", os.O_WRONLY | os.O_APPEND)
def append_record(name):
    time.sleep(0.05 * ((NAMES.index(name) + int(sys.argv[1])) % 3))
    os.write(descriptor, name.encode() + b"\n")
    if name != "wind":
        os.fsync(descriptor)
    os.write(1, b"saved %s\n" % name.encode())
threads = [threading.Thread(target=append_record, args=(name,)) for name in NAMES]
for thread in threads:
    thread.start()
E
# The delays stand for the scheduler's choice, so that the orders are repeatable.
for index in 0 1 2; do
	rm -rf data; mkdir -p data $index; : >data/f
	crashcut trace --stripefs disk=data --checker check.sh -o $index/job.trace -- /usr/bin/python3 program.py $index >/dev/null 2>&1 </dev/null || exit 2
	crashcut check -q --json $index/job.trace >$index.jsonl 2>/dev/null
done
for old in 0 1 2; do
	for new in 0 1 2; do
		crashcut check -q $new/job.trace --baseline $old.jsonl --fail-on new >/dev/null 2>&1
		status=$?
		report_status "$([ $old = $new ] && echo control || echo trigger)" "run $new against run $old" $status 0
	done
done
exit $result
