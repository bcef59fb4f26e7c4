#!/bin/bash
# Bug: `verify` exits with 3 for a correct fix that also renames its temporary directory
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.mkdir("/tmp")
    file = io.create("/tmp/state")
    io.write(file, 0, "data")
    # SYNC
    io.rename("/tmp", "/out")
def check(io):
    if io.exists("/out/state"):
        io.expect("/out/state", 0, "data")
END
crashcut check --quiet --witness-directory witnesses job.star >/dev/null 2>&1
[ $? = 1 ] || exit 2
sed 's/# SYNC/io.fsync(file)/' job.star >control.star
crashcut verify --quiet witnesses/*.witness --workload control.star >/dev/null 2>&1 || exit 2
sed 's|"/tmp|"/out.tmp|' control.star >fixed.star
crashcut verify --quiet witnesses/*.witness --workload fixed.star --allow-absent >verify.txt 2>&1 && exit 0
echo "BUG: status $?: $(tail -1 verify.txt)"
exit 1
