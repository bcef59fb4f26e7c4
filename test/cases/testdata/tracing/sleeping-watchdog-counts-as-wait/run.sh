#!/bin/bash
# A watchdog that ends a wait after a sleep must be found. An unlimited poll and a periodic heartbeat must pass.
# requires: python3
checker=$(realpath "$(dirname "$0")/../check.sh") && work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_program WAIT
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker "$checker" --output job.trace -- python3 -c "
import os, threading, time
is_done = threading.Event()
def start_thread(function): threading.Thread(target=function, daemon=True).start()
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file); is_done.set()
$1
print('saved')" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program 'start_thread(lambda: (time.sleep(5), is_done.set())); start_thread(save_file); is_done.wait()'
[ $? = 1 ] || exit 1
check_program 'start_thread(save_file)
while not is_done.is_set(): time.sleep(0.05)' || exit 1
check_program 'start_thread(lambda: [(time.sleep(200), open("data/heartbeat", "a").write("x")) for _ in range(9999)])
start_thread(save_file); is_done.wait()'
