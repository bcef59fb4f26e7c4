# A correct program: every rank ensures the step's directory, and publishes its own file there.
ranks = 4
step_count = 3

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
