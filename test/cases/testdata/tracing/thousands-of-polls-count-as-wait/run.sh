#!/bin/bash
# A program that reports success after 100 polls, whether or not its thread has saved, must fail. 100,000 polls take over an hour,
# which is outside the bound, and the report must say so.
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
poll='start_thread(save_file); any(time.sleep(0.05) or is_done.is_set() for _ in range'
check_program "$poll(100))"
[ $? = 1 ] || exit 2
check_program "$poll(100000))" >report.txt
grep '^BOUNDED.* hold time of 100ms' report.txt && grep 'raise --hold-time' report.txt
