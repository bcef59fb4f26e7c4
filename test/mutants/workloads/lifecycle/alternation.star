# Rank 0 syncs its own write, and then that of rank 1.
ranks = 2

def setup(io):
    io.create("/f")

def run(io, rank):
    file = io.open("/f")
    for writer in range(ranks):
        if rank == writer:
            io.write(file, 0, "rank %d" % rank)
        io.barrier()
        if rank == 0:
            io.fsync(file)
        io.barrier()
