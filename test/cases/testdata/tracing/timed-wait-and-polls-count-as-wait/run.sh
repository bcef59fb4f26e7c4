#!/bin/bash
# A limited wait that has both a timeout and a few polls must fail with a --hold-time above their sum.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'END'
import os, sys, threading, time
is_done = threading.Event()
def start_thread(function): threading.Thread(target=function, daemon=True).start()
def save_file(): file = os.open('data/f', os.O_WRONLY); os.write(file, b'new'); os.fsync(file); is_done.set()
def poll_event():
    for _ in range(5):
        time.sleep(0.3)
        if is_done.is_set(): return True
start_thread(save_file)
eval(sys.argv[1])
print('saved')
END
printf '#!/bin/sh\n! grep -q saved "$2" || [ "$(cat "$1/disk/f")" = new ]\n' >check.sh
# check_program WAIT_EXPRESSION [TRACE_FLAG...]
check_program() {
	rm -rf data && mkdir data && printf old >data/f
	crashcut trace --server disk=data --checker check.sh --output job.trace "${@:2}" -- python3 program.py "$1" </dev/null || exit 2
	crashcut check --parallelism 2 job.trace
}
for expression in 'is_done.wait(2)' 'poll_event()'; do # Controls: each kind of limited wait alone.
	check_program "$expression"
	[ $? = 1 ] || exit 2
done
result=0
for expression in 'is_done.wait(2) or poll_event()' 'poll_event() or is_done.wait(2)'; do
	check_program "$expression" --hold-time 4s
	case $? in 0) result=1; echo "BUG: $expression passes" ;; 1) ;; *) exit 2 ;; esac
done
exit $result
