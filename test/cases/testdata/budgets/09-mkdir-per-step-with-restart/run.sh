#!/bin/bash
# A correct program of 24 steps whose restart removes temporary files must pass.
work_directory=$(mktemp -d) && cd "$work_directory" || exit 2
trap 'rm -rf "$work_directory"' EXIT
cat >job.star <<'END'
# A correct program: every rank ensures the step's directory, and publishes its own file there.
ranks = 4
step_count = 24

def run(io, rank):
    for step in range(step_count):
        directory = "/step.%d" % step
        io.attempt(io.mkdir, directory)
        file = io.create("%s/%d.tmp" % (directory, rank))
        io.write(file, 0, "data %d" % step)
        io.fsync(file)
        io.rename("%s/%d.tmp" % (directory, rank), "%s/%d.out" % (directory, rank))

def check(io):
    for step in range(step_count):
        for rank in range(ranks):
            path = "/step.%d/%d.out" % (step, rank)
            if io.exists(path):
                io.expect(path, 0, "data %d" % step)
def restart(io):
    for step in range(step_count):
        for rank in range(ranks):
            if io.exists("/step.%d/%d.tmp" % (step, rank)):
                io.unlink("/step.%d/%d.tmp" % (step, rank))
END
crashcut check --quiet --parallelism 8 job.star >report.txt && exit 0
grep "^UNKNOWN" report.txt && grep "exceeded the run budget" report.txt && exit 1
exit 2
