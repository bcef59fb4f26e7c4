#!/bin/bash
# Bug: `trace` waits in real time for a thread that only prints a warning after a long sleep
# known-bug
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys, threading, time
is_done = threading.Event()
def start_thread(function): threading.Thread(target=function, daemon=True).start()
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file); is_done.set()
def print_warning(): time.sleep(1000); print('warning: the save is slow')
if sys.argv[1] == 'warning': start_thread(print_warning)
else: start_thread(lambda: time.sleep(1000))
start_thread(save_file)
is_done.wait()
print('saved')
END
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]\n' >check.sh
# trace_program MODE. The limit of 90 s is far above the work of the trace, and far below the sleep.
trace_program() {
	rm -rf data && mkdir data && printf old >data/f
	timeout 90 crashcut trace --server disk=data --checker check.sh --rerun-timeout 1h --output job.trace -- python3 program.py "$1" </dev/null
}
trace_program silent || exit 2 # Control: the thread prints nothing after its sleep.
trace_program warning
case $? in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac
