#!/bin/bash
# A program that reports success after a wait of 40 s, whether or not its thread has saved, must fail.
# requires: python3
checker=$(realpath "$(dirname "$0")/../check.sh") && work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
python=$(python3 -c 'import sys; print(sys.executable)')
# check_program TIMEOUT_SECONDS
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker "$checker" --output job.trace -- "$python" -c 'import os, sys, threading
def save_state():
    descriptor = os.open("data/f", os.O_WRONLY); os.write(descriptor, b"new"); os.fsync(descriptor)
thread = threading.Thread(target=save_state); thread.start(); thread.join(int(sys.argv[1])); print("saved", flush=True)' "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
check_program 1
[ $? = 1 ] || exit 2
check_program 40
[ $? = 1 ]
