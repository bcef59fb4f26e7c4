#!/bin/bash
# A file whose name the check formats from a string must be the cause of its missing sync.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
NAMES = ["temperature"]
def setup(io):
    io.write(io.create("/grid"), 0, "data")
def run(io, rank):
    for name in NAMES:
        file = io.create("/%s.dat" % name)
        io.write(file, 0, "data")
        io.close(file)
    io.fsync_dir("/")
    io.mark("saved")
def check(io):
    for name in NAMES:
        if io.reached("saved") and io.read_file("/%s.dat" % name) != io.read_file("/grid"):
            fail("a field does not match the grid")
END
sed 's/"temperature"/"temperature.dat"/; s/%s.dat/%s/' job.star >control.star
crashcut check --quiet --model ext4-writeback control.star | grep 'Fix (tested)' || exit 2
crashcut check --quiet --model ext4-writeback job.star >report.txt
[ $? = 1 ] || exit 2
cat report.txt
grep -q 'Fix (tested)' report.txt && grep -q 'Files .*/temperature.dat' report.txt
