#!/bin/bash
# A loop that reports success after 100 polls must be found, also beside an idle thread that sleeps in a loop.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/f")" = new ]
END
cat >program.py <<'END'
import os, subprocess, threading, time
is_done = threading.Event()
def run_monitor():
    while True: time.sleep(1)
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file); is_done.set()
threading.Thread(target=run_monitor, daemon=True).start()
threading.Thread(target=save_file, daemon=True).start()
for _ in range(100):
    subprocess.run(['sleep', '0.05'])
    if is_done.is_set(): break
print('saved')
END
chmod +x check.sh
mkdir data && printf old >data/f
crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py </dev/null || exit 2
crashcut check --parallelism 2 job.trace
[ $? = 1 ]
