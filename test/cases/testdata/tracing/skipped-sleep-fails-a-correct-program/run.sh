#!/bin/bash
# A loop that sleeps 1 s between snapshots, which it names by the time in seconds, is correct beside an unrelated thread.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
for step in 1 2; do
	if grep -q "stored $step" "$2"; then grep -qs "step $step" "$1"/disk/snapshot.* || exit 1; fi
done
END
cat >program.py <<'END'
import os, threading, time
def write_file(path, text):
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC); os.write(file, text.encode()); os.fsync(file); os.close(file)
thread = threading.Thread(target=write_file, args=('data/unrelated', 'x'))
thread.start()
for step in 1, 2:
    write_file('data/temporary', f'step {step}')
    os.rename('data/temporary', f'data/snapshot.{int(time.time())}')
    os.fsync(os.open('data', os.O_RDONLY))
    print('stored', step, flush=True)
    time.sleep(1)  # Consecutive snapshots therefore have different names.
thread.join()
END
chmod +x check.sh
mkdir data
crashcut trace --server disk=data --checker check.sh --output job.trace -- python3 program.py </dev/null || exit 2
crashcut check --parallelism 2 job.trace
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
