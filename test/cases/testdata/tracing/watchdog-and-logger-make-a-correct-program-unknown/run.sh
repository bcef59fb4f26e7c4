#!/bin/bash
# Bug: a correct program with a sleeping watchdog and a periodic log is UNKNOWN, because a hold lasts until the watchdog expires
# known-bug: timing
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, queue, sys, threading, time
results = queue.Queue()
def start_thread(function): threading.Thread(target=function, daemon=True).start()
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file); results.put('saved')
def run_watchdog(): time.sleep(20); results.put('timeout')
def write_log():
    while True:
        time.sleep(4)
        with open('data/log', 'a') as log: log.write('status ok\n' * 1200)
start_thread(write_log)
if sys.argv[1] == 'watchdog': start_thread(run_watchdog)
start_thread(save_file)
print(results.get())
END
cat >check.sh <<'END'
#!/bin/sh
grep -q corrupt "$1/disk/log" && exit 2
! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]
END
# check_program MODE. The run budget only shortens the case: the 15 unsynced sectors have far more contents.
check_program() {
	rm -rf data && mkdir data && printf old >data/f && : >data/log
	crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py "$1" </dev/null || exit 2
	crashcut check --parallelism 2 --run-budget 150 job.trace
}
check_program plain || exit 2 # Control: no watchdog.
check_program watchdog
case $? in 0) exit 0 ;; 3) exit 1 ;; *) exit 2 ;; esac
