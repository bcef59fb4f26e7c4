#!/bin/bash
# Bug: the time of `check` is cubic in the renames of one file of a traced program
# known-bug
# requires: python3
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >program.py <<'X'
import os, sys
os.close(os.open("data/step.0", os.O_CREAT | os.O_WRONLY))
for step in range(1000):
    if sys.argv[1] == "rename":
        os.rename("data/step.%d" % step, "data/step.%d" % (step + 1))
    else:
        os.close(os.open("data/step.%d" % (step + 1), os.O_CREAT | os.O_WRONLY))
        os.unlink("data/step.%d" % step)
os.write(os.open("data/tmp", os.O_CREAT | os.O_WRONLY), b"new")
os.rename("data/tmp", "data/state")
X
printf '#!/bin/sh\ngrep -qxE "old|new" "$1/disk/state"\n' >check.sh; chmod +x check.sh
# measure_check MODE prints the user CPU time of `check` in milliseconds.
measure_check() {
	rm -rf data job.trace; mkdir data; printf old >data/state
	crashcut trace --server disk=data --checker check.sh -o job.trace -- python3 program.py "$1" >/dev/null 2>&1 </dev/null || return 2
	TIMEFORMAT=%3U
	{ time crashcut check -q job.trace >/dev/null 2>&1; } 2>user_time
	[ $? = 1 ] && echo $((10#$(tr -dc 0-9 <user_time)))
}
recreate_time=$(measure_check recreate) && rename_time=$(measure_check rename) || exit 2
echo "recreate: $recreate_time ms, rename: $rename_time ms"
[ "$rename_time" -lt $((4 * recreate_time)) ]
