#!/bin/bash
# A script whose run no longer changes the finding's files must not give "fixed". Status 1: the bug shows.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
ranks = 2
def setup(io):
    io.mkdir("/run")
def run(io, rank):
    file = io.create("/run/part.%d.tmp" % rank)
    io.write(file, 0, "new")
    io.close(file)
    io.rename("/run/part.%d.tmp" % rank, "/run/part.%d" % rank)
    io.fsync_dir("/run")
def check(io):
    for rank in range(ranks):
        path = "/run/part.%d" % rank
        if io.exists(path):
            io.expect(path, 0, "new")
END
crashcut check --quiet --json --witness-directory witnesses job.star >baseline.json 2>/dev/null
sed -i 's|, "/run/part.%d" % rank)|, "/run/part.%d.nc" % rank)|' job.star # The fsync is still missing.
sed 's|path = "/run/part.%d"|path = "/run/part.%d.nc"|' job.star >control.star
crashcut check --quiet control.star >/dev/null 2>&1
[ $? = 1 ] || exit 2 # Control: a check of the new name finds the bug.
crashcut check --quiet --baseline baseline.json job.star 2>/dev/null | grep 'application, absent' || exit 1
crashcut verify --quiet witnesses/*.witness --workload job.star 2>/dev/null | grep '^absent: .*changed: workload' ||
	{ echo "BUG: an unchanged bug is fixed"; exit 1; }
crashcut verify --quiet witnesses/*.witness --workload job.star >/dev/null 2>&1
[ $? = 3 ] || { echo "BUG: verify does not exit with 3 although the check skips the renamed output"; exit 1; }
