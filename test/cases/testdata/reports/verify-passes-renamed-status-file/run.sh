#!/bin/bash
# Bug: `verify` exits with 0 for a script that only renames its status file, if the one of `setup` remains
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >t.star <<'END'
def setup(io):
    io.mkdir("/run")
    io.write(io.create("/run/data"), 0, "old")
    if HAS_STATUS:
        io.write(io.create("/run/status"), 0, "running")
def run(io, rank):
    io.write(io.create("/run/data"), 0, "new")
    file = io.create("/run/status.tmp")
    io.write(file, 0, "done")
    io.fsync(file)
    io.rename("/run/status.tmp", "/run/MARKER")
    io.fsync_dir("/run")
def check(io):
    if io.exists("/run/status") and io.read_file("/run/status") == b"done" and io.read_file("/run/data") != b"new":
        fail("incomplete data")
END
verify_renamed_status() {
	sed "s/HAS_STATUS/$1/; s/MARKER/status/" t.star >job.star
	sed "s/HAS_STATUS/$1/; s/MARKER/state/" t.star >renamed.star
	rm -rf witnesses
	crashcut check --quiet job.star --skip-fix-tests --witness-directory witnesses >/dev/null 2>&1
	[ $? = 1 ] || exit 2
	crashcut verify --quiet "$(ls witnesses/*.witness | head -1)" --workload renamed.star >verify.txt 2>&1
	verify_status=$?
	echo "HAS_STATUS=$1: status $verify_status: $(tail -1 verify.txt)"
	return $verify_status
}
verify_renamed_status False
[ $? = 3 ] || exit 2
verify_renamed_status True && exit 1
exit 0
