#!/bin/bash
# A missing wait must fail, although the program connects to a port without a server and writes its PID.
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, socket, sys, threading, time
if sys.argv[1] == "udp":
    socket.socket(socket.AF_INET, socket.SOCK_DGRAM).connect(("127.0.0.1", int(os.environ["FIRST_PORT"])))
if sys.argv[1] == "tcp":
    socket.socket().connect_ex(("127.0.0.1", int(os.environ["FIRST_PORT"])))
with open("data/pid", "w") as file:
    file.write(str(os.getpid()))
def save_file():
    descriptor = os.open("data/f", os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)
threading.Thread(target=save_file).start()
time.sleep(0.3)  # The join is missing.
print("saved", flush=True)
END
cat >check.star <<'END'
def check(io):
    if io.reached("saved"):
        io.expect("/disk/f", 0, b"new")
END
check_program() {
	rm -rf data && mkdir data && echo old >data/f
	crashcut trace --server disk=data --checker check.star --output job.trace -- python3 program.py "$1" >/dev/null 2>&1 </dev/null || finish_test 2 "SETUP: trace failed"
	crashcut check --quiet --parallelism 2 job.trace >report.txt 2>&1
	check_status=$?
	echo "$1: status $check_status: $(head -1 report.txt)"
	return $check_status
}
check_program none
[ $? = 1 ] || finish_test 2 "CONTROL failed"
exit_status=0
for protocol in udp tcp; do
	check_program $protocol
	[ $? = 1 ] || exit_status=1
done
exit $exit_status
