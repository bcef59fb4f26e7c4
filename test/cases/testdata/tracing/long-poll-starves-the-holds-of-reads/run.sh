#!/bin/bash
# Bug: a missing wait for a read passes if the program also has a correct poll whose limit exceeds --rerun-timeout
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys, threading, time
descriptor, has_started, is_done, results = os.open('data/f', os.O_RDWR), threading.Event(), threading.Event(), []
def read_record():
    os.read(descriptor, 4)
    has_started.set()
    results.append(b''.join(iter(lambda: os.read(descriptor, 4096), b'')))
def save_backup(): backup = os.open('data/backup', os.O_WRONLY); os.write(backup, results[0]); os.fsync(backup); is_done.set()
reader = threading.Thread(target=read_record)
reader.start()
has_started.wait() # The bug: the reader has only read the header.
for _ in range(40): # These calls stop in the tracer, so load lengthens the delay as much as it slows the reader.
    time.sleep(0.004)
    os.close(os.open(os.devnull, os.O_WRONLY))
os.pwrite(descriptor, b'new', 4)
reader.join()
threading.Thread(target=save_backup, daemon=True).start()
for _ in range(int(sys.argv[1])):
    if is_done.is_set(): break
    time.sleep(1)
else: sys.exit('timeout')
print('saved')
END
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/backup")" = old ]\n' >check.sh
# check_program POLL_COUNT
check_program() {
	rm -rf data && mkdir data && printf HEADold >data/f && : >data/backup
	crashcut trace --server disk=data --checker check.sh --rerun-timeout 100s --output job.trace -- python3 program.py "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program 1000000
[ $? = 1 ] || exit 2 # Control: the probe does not reach this limit.
check_program 600
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
