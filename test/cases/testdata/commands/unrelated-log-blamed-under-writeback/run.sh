#!/bin/bash
# An unsynced log that the check never reads must not be the cause of a finding.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.write(io.create("/log"), 0, "starting")
    file = io.create("/state.tmp")
    io.write(file, 0, "wrong")
    io.fsync(file)
    io.rename("/state.tmp", "/state")

def check(io):
    if io.exists("/state") and not io.holds("/state", 0, "right"):
        fail("invalid state")
END
crashcut check --quiet job.star >control.txt
[ $? = 1 ] && ! grep /log control.txt || exit 2
crashcut check --quiet --model ext4-writeback job.star >report.txt
[ $? = 1 ] || exit 2
! grep /log report.txt
