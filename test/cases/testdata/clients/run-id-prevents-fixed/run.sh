#!/bin/bash
# A real fix is not absent if a long output line ends with a UUID. Status 1: the bug shows.
# requires: python3
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >check.sh <<'END'
#!/bin/sh
grep -q 'checkpoint saved' "$2" || exit 0
[ "$(cat "$1/disk/state")" = new ]
END
chmod +x check.sh
cat >save.py <<'END'
import os, sys, uuid
file = os.open("data/state", os.O_WRONLY)
os.write(file, b"new\n")
if sys.argv[1] == "fixed": os.fsync(file)
run_id = uuid.uuid4() if sys.argv[2] == "random" else "none"
print(f"2027-01-09 06:00:00,123 INFO lakemoor.ocean.restart_writer step 100: checkpoint saved (run {run_id})")
END
# get_mark RUN_ID_KIND
get_mark() {
	for variant in broken fixed; do
		rm -rf data $variant && mkdir data $variant && echo old >data/state || exit 2
		crashcut trace --server disk=data --checker check.sh --output $variant/job.trace -- python3 save.py $variant "$1" >/dev/null 2>&1 || exit 2
	done
	crashcut check --quiet --json broken >baseline.json
	crashcut check --quiet --baseline baseline.json fixed | tee /dev/stderr | grep -o 'application, [a-z]*'
}
[ "$(get_mark constant)" = 'application, absent' ] || exit 2 # Control.
[ "$(get_mark random)" = 'application, absent' ] || { echo "BUG: a real fix is not absent"; exit 1; }
