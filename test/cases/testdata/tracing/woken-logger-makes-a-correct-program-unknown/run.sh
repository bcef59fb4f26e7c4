#!/bin/bash
# A daemon thread that would append a record every 4 minutes must not cost a short, correct program its verdict.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
cat "$1"/disk/* >/dev/null || exit 2 # Each file must be readable.
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/f")" = new ]
END
cat >program.py <<'END'
import os, sys, threading, time
def log_metrics():
    while True:
        time.sleep(240) if sys.argv[1] == 'sleep' else threading.Event().wait()
        with open('data/metrics.log', 'a') as log: log.write('x' * 6000 + '\n')
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file)
threading.Thread(target=log_metrics, daemon=True).start()
thread = threading.Thread(target=save_file); thread.start(); thread.join(); print('saved')
END
chmod +x check.sh
# check_program WAIT. The run budget only shortens the case: the default ones are 200,000 and 4,000.
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py "$1" </dev/null || exit 2
	crashcut count job.trace
	crashcut check --parallelism 2 --run-budget 30 job.trace
}
check_program block || exit 2 # Control.
check_program sleep || exit 1
