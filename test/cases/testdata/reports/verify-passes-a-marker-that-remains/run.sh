#!/bin/bash
# Bug: `verify` exits with 0 for a script that no longer removes the marker that turns its check off
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def setup(io):
    io.write(io.create("/data"), 0, "old")
def run(io, rank):
    io.create("/dirty")
    io.fsync_dir("/")
    io.write(io.create("/data"), 0, "new")
    io.unlink("/dirty")
def check(io):
    if not io.exists("/dirty") and io.read_file("/data") not in (b"old", b"new"):
        fail("incomplete data")
END
grep -v unlink job.star >kept.star
crashcut check -q --skip-fix-tests job.star --witness-directory witnesses >/dev/null 2>&1
[ $? = 1 ] || exit 2
crashcut verify -q witnesses/*.witness --workload kept.star
case $? in 0) exit 1 ;; 3) exit 0 ;; *) exit 2 ;; esac
