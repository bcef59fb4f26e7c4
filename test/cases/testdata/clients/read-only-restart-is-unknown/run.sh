#!/bin/bash
# A correct read-only restart of 16 ranks passes although it makes a tuple of the existing parts.
work_directory=$(mktemp -d) && cd "$work_directory" && command -v crashcut >/dev/null || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
ranks = 16
def setup(io):
    io.mkdir("/run")
def run(io, rank):
    path = "/run/part.%d" % rank
    file = io.create(path + ".tmp", stripe_count=1)
    io.write(file, 0, "step=10\n")
    io.fsync(file)
    io.close(file)
    io.rename(path + ".tmp", path)
    io.fsync_dir("/run")
def restart(io):
    done = tuple([r for r in range(ranks) if io.exists("/run/part.%d" % r)])
    for r in done:
        if not io.holds("/run/part.%d" % r, 0, "step=10"):
            fail("bad")
END
sed s/tuple/list/ job.star >control.star
crashcut check --quiet control.star >/dev/null 2>&1 || exit 2 # Control.
crashcut check --quiet job.star || { echo "BUG: a correct script does not pass"; exit 1; }
