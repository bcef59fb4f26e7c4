# Insertions: 1. The sync lets another rank win the lock, and that rank writes its own number.
ranks = 4

def run(io, rank):
    for step in range(2):
        file = io.create("/part.%d.%d" % (step, rank))
        io.write(file, 0, "data")
        io.close(file)
        io.barrier()
        if io.attempt(io.mkdir, "/lock.%d" % step) == None:
            io.write(io.create("/leader.%d" % step), 0, str(rank))
            io.fsync_dir("/")
            io.mark("saved %d" % step)
        io.barrier()

def check(io):
    for step in range(2):
        if io.reached("saved %d" % step):
            for rank in range(ranks):
                io.expect("/part.%d.%d" % (step, rank), 0, "data")
