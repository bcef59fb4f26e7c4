#!/bin/bash
# An unsynced log that the check never reads must not be the cause of a finding, also if the check formats a directory with %s.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
DIRECTORY = "/out"
def setup(io):
    io.mkdir(DIRECTORY)
def run(io, rank):
    io.write(io.create("/out/rank0.log"), 0, "starting")
    file = io.create("/out/state.tmp")
    io.write(file, 0, "wrong")
    io.fsync(file)
    io.rename("/out/state.tmp", "/out/rank0")
def check(io):
    path = "%s/rank%d" % (DIRECTORY, 0)
    if io.exists(path) and not io.holds(path, 0, "right"):
        fail("invalid state")
END
sed 's|"%s/rank%d" % (DIRECTORY, 0)|DIRECTORY + "/rank%d" % 0|' job.star >control.star
crashcut check --quiet --model ext4-writeback control.star >control.txt
[ $? = 1 ] && ! grep rank0.log control.txt || exit 2
crashcut check --quiet --model ext4-writeback job.star >report.txt
[ $? = 1 ] || exit 2
cat report.txt
! grep -q rank0.log report.txt
