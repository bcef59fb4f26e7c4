#!/bin/bash
# verify exits with 0 if a script only renames the marker on which its check depends.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.write(io.create("/state"), 0, "data")
    io.close(io.create("/done"))
def check(io):
    if io.exists("/done"):
        io.expect("/state", 0, "data")
END
crashcut check --quiet --witness-directory witnesses job.star >/dev/null 2>&1
[ $? = 1 ] || exit 2
sed 's|"/done"|"/complete"|' job.star >control.star
crashcut verify --quiet witnesses/*.witness --workload control.star >/dev/null 2>&1
[ $? = 1 ] || exit 2 # Control: a check of the new name finds the bug.
sed 's|create("/done")|create("/complete")|' job.star >renamed.star # The fsync is still missing.
crashcut verify --quiet witnesses/*.witness --workload renamed.star >verify.txt 2>&1 || exit 0
echo "BUG: status 0: $(tail -1 verify.txt)"
exit 1
