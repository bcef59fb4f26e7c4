#!/bin/bash
# Bug: `verify` exits with 0 if a script only renames a marker that it publishes by the rename of a directory
# Exit status: 1 while the bug shows, 0 if the product is right, 2 if the set-up or a control fails.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
def run(io, rank):
    io.write(io.create("/state"), 0, "data")
    io.mkdir("/tmp")
    io.create("/tmp/done")
    io.rename("/tmp", "/out")
def check(io):
    if io.exists("/out/done"):
        io.expect("/state", 0, "data")
END
crashcut check --quiet --witness-directory witnesses job.star >/dev/null 2>&1
[ $? = 1 ] || exit 2
sed 's|/done|/complete|' job.star >control.star
crashcut verify --quiet witnesses/*.witness --workload control.star >/dev/null 2>&1
[ $? = 1 ] || exit 2
sed 's|/tmp/done|/tmp/complete|' job.star >renamed.star
crashcut verify --quiet witnesses/*.witness --workload renamed.star >verify.txt 2>&1 || exit 0
echo "BUG: status 0: $(tail -1 verify.txt)"
exit 1
