#!/bin/bash
# Bug: `verify` exits with 0 if a script only renames its marker, and later archives or rotates it
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >template.star <<'END'
def setup(io):
    io.mkdir("/run")
def run(io, rank):
    file = io.create("/run/data")
    io.write(file, 0, "new")
    # SYNC
    io.fsync_dir("/run")
    io.create("/run/MARKER")
    io.fsync_dir("/run")
    LAST_CALL
def check(io):
    if io.exists("/run/done"):
        io.expect("/run/data", 0, "new")
END
for last_call in pass 'io.rename("/run", "/archive")' 'io.rename("/run/MARKER", "/run/previous")'; do
	sed "s|LAST_CALL|$last_call|; s/MARKER/done/" template.star >job.star
	sed "s|LAST_CALL|$last_call|; s/MARKER/finished/" template.star >renamed.star
	sed 's/# SYNC/io.fsync(file)/; s/archive/history/; s/previous/former/' job.star >fixed.star
	rm -rf witnesses
	crashcut check --quiet job.star --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] && crashcut verify --quiet witnesses/*.witness --workload fixed.star --allow-absent >verify.txt 2>&1 || { cat verify.txt; exit 2; }
	crashcut verify --quiet witnesses/*.witness --workload renamed.star >verify.txt 2>&1
	[ $? = 3 ] || { echo "BUG: with $last_call: $(tail -1 verify.txt)"; exit 1; }
done
exit 0
