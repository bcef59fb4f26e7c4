#!/bin/bash
# The reruns of a program with a fixed-rate progress thread must end before --rerun-timeout.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/f")" = new ]
END
cat >program.py <<'END'
import os, sys, threading, time
is_done = threading.Event()
def report_progress():
    deadline = time.monotonic()
    while not is_done.is_set():
        deadline += 0.5
        time.sleep(max(0, deadline - time.monotonic()) if sys.argv[1] == 'fixed-rate' else 0.5)
thread = threading.Thread(target=report_progress)
thread.start()
file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file)
is_done.set(); thread.join(); print('saved')
END
chmod +x check.sh
# check_program SCHEDULE succeeds if every rerun ends.
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace >report.txt || exit 2
	cat report.txt
	! grep -Eq 'not judged|no rerun has held' report.txt
}
check_program fixed-delay || exit 2 # Control.
check_program fixed-rate
