#!/bin/bash
# A commit after an ignored timeout must not pass because a later call fails. Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
# check_script COMMIT_STATEMENTS
check_script() {
	cat >job.star <<END
ranks = 2
def run(io, rank):
    if rank == 1:
        io.close(io.create("/part"))
        return
    for _ in range(300):
        if io.exists("/part"):
            break
    io.fsync_dir("/")
    $1
def check(io):
    if io.exists("/commit") and not io.exists("/part"):
        fail("the commit precedes /part")
END
	crashcut check --quiet --parallelism 2 --skip-fix-tests job.star
}
check_script 'io.create("/commit"); io.fsync_dir("/")'
[ $? = 1 ] || exit 2 # Control: no call fails after the commit.
check_script 'io.create("/commit"); io.fsync_dir("/"); print("committed bytes:", io.size("/part"))'
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
