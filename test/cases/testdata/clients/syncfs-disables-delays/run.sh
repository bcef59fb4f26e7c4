#!/bin/bash
# One syncfs beside a computing thread makes a later missing join pass. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
cat >save.py <<'END'
import hashlib, os, sys, threading, time
def compute_field():
    deadline = time.monotonic() + 5
    while time.monotonic() < deadline: hashlib.pbkdf2_hmac("sha256", b"a", b"b", 100000)
thread = threading.Thread(target=compute_field)
thread.start()
if sys.argv[1] == "syncfs":
    import ctypes
    ctypes.CDLL(None).syncfs(os.open("data", os.O_RDONLY))
thread.join()
def save_file():
    file = os.open("data/f", os.O_WRONLY)
    os.write(file, b"new")
    os.fsync(file)
thread = threading.Thread(target=save_file)
thread.start()
time.sleep(0.5)
print("saved") # The join is too late.
thread.join()
END
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	crashcut trace --server disk=data --checker check.star --output job.trace -- python3 save.py "$1" || exit 2
	crashcut check --quiet job.trace
}
check_program none >/dev/null; [ $? = 1 ] || exit 2 # Control.
check_program syncfs; [ $? = 1 ] || { echo "BUG: a missing join passes"; exit 1; }
