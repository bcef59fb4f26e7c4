#!/bin/bash
# A correct program that waits 5 s for a save with fsync and syncfs beside a computing thread must pass. Status 1: the bug shows.
# exclusive
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
cat >save.py <<'END'
import concurrent.futures, ctypes, hashlib, os, sys, threading
is_stopped = threading.Event()
def compute_field():
    while not is_stopped.is_set(): hashlib.pbkdf2_hmac("sha256", b"a", b"b", 100000)
def save_file():
    file = os.open("data/f", os.O_WRONLY)
    os.write(file, b"new")
    os.fsync(file)
    if sys.argv[1] == "syncfs": ctypes.CDLL(None).syncfs(file)
with concurrent.futures.ThreadPoolExecutor(2) as pool:
    pool.submit(compute_field)
    try:
        pool.submit(save_file).result(timeout=5)
    finally:
        is_stopped.set()
print("saved")
END
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	crashcut trace --server disk=data --checker check.star --output job.trace -- python3 save.py "$1" && crashcut check --quiet job.trace
}
check_program none >/dev/null || exit 2 # Control.
check_program syncfs || { echo "BUG: the delays exceed the program's timeout"; exit 1; }
