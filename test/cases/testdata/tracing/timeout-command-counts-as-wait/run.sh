#!/bin/bash
# A program that reports success after timeout(1) or alarm(2) has ended its save must fail.
# exclusive
# requires: python3
finish_test() { echo "$2"; exit "$1"; }
work_directory=$(mktemp -d -p /var/tmp) && cd "$work_directory" || finish_test 2 "SETUP: mktemp failed"
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]
END
chmod +x check.sh
cat >alarm.py <<'END'
import os, signal
if os.fork() == 0:
    signal.alarm(1)
    descriptor = os.open("data/f", os.O_WRONLY)
    os.write(descriptor, b"new")
    os.fsync(descriptor)
    os._exit(0)
os.wait()
print("saved")
END
# check_program [FLAG...] -- COMMAND...
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace "$@" >trace.log 2>&1 </dev/null || finish_test 2 "SETUP: $(tail -1 trace.log)"
	crashcut check --quiet -j 2 job.trace >check.log 2>&1
	status=$?
	echo "$*: $(head -1 check.log)"
	return $status
}
program='timeout 1 sh -c "printf new 1<>data/f; sync data/f"; echo saved'
check_program --hold-time 2s -- sh -c "$program"
[ $? = 1 ] || finish_test 2 "CONTROL: a hold of 2 s does not show the bug"
wrong_results=
check_program -- sh -c "$program" && wrong_results+=" timeout(1)"
check_program -- "$(python3 -c "import sys; print(sys.executable)")" alarm.py && wrong_results+=" alarm(2)"
[ -z "$wrong_results" ] || finish_test 1 "BUG: a timeout of 1 s counts as a wait:$wrong_results"
finish_test 0 "OK: the holds outlast the timeouts"
