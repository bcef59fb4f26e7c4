#!/bin/bash
# A program that prints "saved" before it joins its writer thread must fail, whichever call that thread syncs with. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
cat >save.py <<'END'
import ctypes, os, sys, threading, time
method = sys.argv[1]
def save_file():
    file = os.open("data/f", os.O_WRONLY)
    os.write(file, b"new")
    if method == "fsync": os.fsync(file)
    if method == "syncfs": ctypes.CDLL(None).syncfs(file)
thread = threading.Thread(target=save_file)
thread.start()
time.sleep(0.5)
print("saved")
thread.join()
END
# check_program TRACE_FLAG METHOD
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	crashcut trace "$1" disk=data --checker check.star --output job.trace -- python3 save.py "$2" >/dev/null 2>&1 || exit 2
	crashcut check --quiet job.trace 2>/dev/null | grep -E '^[A-Z]+ |missing wait' | sed "s/^/$1 $2: /"
	return "${PIPESTATUS[0]}"
}
status=0
for flag in --server --stripefs; do
	check_program $flag fsync; [ $? = 1 ] || exit 2 # Control.
	check_program $flag syncfs; [ $? = 1 ] || status=1
done
[ $status = 0 ] || echo "BUG: a missing join passes"
exit $status
