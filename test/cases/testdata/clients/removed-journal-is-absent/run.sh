#!/bin/bash
# A real fix of a script is not absent if it also removes its journal at the end. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def setup(io):
    io.mkdir("/run")
    io.write(io.create("/run/state"), 0, "old")
def run(io, rank):
    journal = io.create("/run/journal.tmp")
    io.write(journal, 0, "new")
    # SYNC
    io.rename("/run/journal.tmp", "/run/journal")
    io.fsync_dir("/run")
    state = io.open("/run/state")
    io.write(state, 0, "new")
    io.fsync(state)
    # CLEANUP
def check(io):
    if io.exists("/run/journal"):
        io.expect("/run/journal", 0, "new")
END
crashcut check --quiet --json job.star >baseline.json; [ $? = 1 ] || exit 2
sed -i 's|# SYNC|io.fsync(journal)|' job.star
crashcut check --quiet --baseline baseline.json job.star | grep 'application, fixed' || exit 2 # Control.
sed -i 's|# CLEANUP|io.unlink("/run/journal")|' job.star
crashcut check --quiet --baseline baseline.json job.star | tee /dev/stderr | grep -q 'application, absent' || { echo "BUG: a real fix is not absent"; exit 1; }
