#!/bin/bash
# A correct wait through getxattr or a private mapping before fsync is a finding. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
printf 'def check(io):\n    if io.reached("saved"):\n        io.expect("/disk/f", 0, "new")\n' >check.star
cat >save.py <<'END'
import mmap, os, sys, time
def is_written():
    if sys.argv[1] == "attribute":
        try: return os.getxattr("data/f", "user.complete")
        except OSError: return False
    with open("data/f") as file, mmap.mmap(file.fileno(), 3, flags=getattr(mmap, sys.argv[1]), prot=mmap.PROT_READ) as mapping:
        return mapping[:] == b"new"
if os.fork() == 0:
    time.sleep(0.2)
    os.write(os.open("data/f", os.O_WRONLY), b"new")
    if sys.argv[1] == "attribute": os.setxattr("data/f", "user.complete", b"1")
    os._exit(0)
while not is_written(): time.sleep(0.05)
os.fsync(os.open("data/f", os.O_WRONLY))
print("saved")
os.wait()
END
check_program() {
	rm -rf data && mkdir data && echo old >data/f || exit 2
	timeout 300 crashcut trace --server disk=data --checker check.star --output job.trace -- python3 save.py "$1" >/dev/null 2>&1 || exit 2
	crashcut check --quiet job.trace | sed -n "1s/^/$1: /p"
	return "${PIPESTATUS[0]}"
}
check_program MAP_SHARED || exit 2 # Control.
status=0
for method in attribute MAP_PRIVATE; do check_program $method || status=1; done
[ $status = 0 ] || echo "BUG: a correct program fails"
exit $status
