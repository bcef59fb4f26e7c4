#!/usr/bin/env bash
# Each rerun of a traced program writes to the user's file through a descriptor that crashcut has inherited.
set -u
abort_harness() { echo "HARNESS FAILURE: $1"; exit 2; }
work_directory=$(mktemp -d) || abort_harness "mktemp failed"
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory" || abort_harness "cannot enter $work_directory"

cat >check.sh <<'END'
#!/bin/sh
grep -q saved "$2" || exit 0
[ "$(cat "$1/disk/f")" = new ]
END
chmod +x check.sh
echo new >new
cat >program.sh <<'END'
(cp new data/f; sync data/f data) &
(cp new data/g; sync data/g data) &
wait
echo finished >&7
echo saved
END
mkdir data
timeout 300 crashcut trace --reruns 4 --server disk=data --checker check.sh --output job.trace -- bash program.sh \
	</dev/null 7>>user.log || abort_harness "crashcut trace failed"
line_count=$(wc -l <user.log)
[ "$line_count" = 1 ] || { echo "BUG: user.log has $line_count lines, expected 1"; exit 1; }
