# Each rank that finds no table computes it, and publishes it by a rename. With the bug, it does not sync the table.
def setup(io):
    create_directories(io, [])

def run(io, rank):
    for step in range(step_count):
        path = "/parts/table.%d" % step
        if not io.exists(path):
            file = io.create("%s.%d" % (path, rank))
            io.write(file, 0, get_part(io, step, 0))
            if not has_bug:
                io.fsync(file)
            io.close(file)
            io.rename("%s.%d" % (path, rank), path)
        io.barrier()

def check(io):
    for step in range(step_count):
        if io.exists("/parts/table.%d" % step):
            io.expect("/parts/table.%d" % step, 0, get_part(io, step, 0))
