ranks = 4
STEP_COUNT = 30

def run(io, rank):
    file = io.create("/log.%d" % rank)
    for step in range(STEP_COUNT):
        io.write(file, step, "x")
        io.fsync(file)

def restart(io, rank):
    if rank == 0:
        for other in range(ranks):
            io.attempt(io.rmdir, "/work.%d" % other)
    io.mkdir("/work.%d" % rank)
