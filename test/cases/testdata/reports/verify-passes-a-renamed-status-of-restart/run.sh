#!/bin/bash
# Bug: `verify` exits with 0 for a script that renames an intermediate status which only `restart` reads
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'cd / && rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def save_phase(io, name, phase):
    file = io.create("/phase.tmp")
    io.write(file, 0, str(phase))
    io.fsync(file)
    io.rename("/phase.tmp", name)
    io.fsync_dir("/")
def run(io, rank):
    io.write(io.create("/data"), 0, "new")
    save_phase(io, "/phase", 1)
    save_phase(io, "/phase", 2)
def restart(io):
    if io.exists("/phase") and int(str(io.read_file("/phase"))) == 1:
        io.create("/resumed")
def check(io):
    if io.exists("/resumed") and io.read_file("/data") != b"new":
        fail("incomplete data")
END
sed 's|"/phase", 1|"/stage", 1|' job.star >renamed.star
crashcut check -q --skip-fix-tests job.star --witness-directory witnesses >/dev/null 2>&1
[ $? = 1 ] || exit 2
crashcut verify -q witnesses/*.witness --workload renamed.star
case $? in 0) exit 1 ;; 3) exit 0 ;; *) exit 2 ;; esac
