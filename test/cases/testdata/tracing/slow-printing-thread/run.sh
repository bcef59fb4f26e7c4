#!/bin/bash
# A program that prints "saved" before its sync must fail, although a thread of its log filter prints only every 5 s.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        io.expect("/disk/f", 0, "new")
END
cat >logger.py <<'END'
import queue, sys, threading, time
lines = queue.Queue()
def flush_lines():
    while True:
        time.sleep(float(sys.argv[1]))
        while not lines.empty():
            line = lines.get()
            if line is None:
                return
            print(line, end="", flush=True)
thread = threading.Thread(target=flush_lines)
thread.start()
for line in sys.stdin:
    lines.put(line)
lines.put(None)
thread.join()
END
# check_program FLUSH_PERIOD
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	timeout 300 crashcut trace --server disk=data --checker check.star --output job.trace -- \
		bash -c "(echo new 1<>data/f; echo saved; sync data/f) | python3 logger.py $1" >/dev/null 2>&1 || exit 2
	timeout 300 crashcut check --quiet --parallelism 2 job.trace | grep -E '^[A-Z]+ |Coverage'
	return "${PIPESTATUS[0]}"
}
check_program 0.1
[ $? = 1 ] || exit 2 # Control.
check_program 5 && { echo "BUG: a program that reports success before its sync passes"; exit 1; }
exit 0
