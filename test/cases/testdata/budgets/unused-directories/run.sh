#!/bin/bash
# A correct restart that removes one temporary file must pass, although setup makes 260 directories that nothing uses.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_directories COUNT
check_directories() {
	cat >job.star <<END
LETTERS = "abcdefghijklmnopqrstuvwxyz".elems()
NAMES = [first + second for first in LETTERS for second in LETTERS][:$1]
def setup(io):
    for name in NAMES:
        io.mkdir("/" + name)
def run(io, rank):
    file = io.create("/aa/out.tmp", stripe_count=1)
    io.write(file, 0, "x")
    io.fsync(file)
    io.close(file)
    io.rename("/aa/out.tmp", "/aa/out")
def restart(io):
    if io.exists("/aa/out.tmp"):
        io.unlink("/aa/out.tmp")
        io.fsync_dir("/aa")
def check(io):
    if io.exists("/aa/out"):
        io.expect("/aa/out", 0, "x")
END
	timeout 300 crashcut check --quiet --parallelism 4 job.star 2>&1 | grep -E '^[A-Z]+ |Unexplorable|placements:'
	return "${PIPESTATUS[0]}"
}
check_directories 10 || exit 2 # Control.
check_directories 260 || { echo "BUG: a correct workload does not pass"; exit 1; }
