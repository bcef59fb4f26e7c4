# Ranks write, truncate and sync one file without barriers.
ranks = 4

def setup(io):
    io.close(io.create("/shared", stripe_count=3, stripe_size=4096))

def run(io, rank):
    file = io.open("/shared")
    for step in range(3):
        io.write(file, (step * ranks + rank) * 3000, io.pattern("%d.%d" % (rank, step), 3000))
        if rank == step:
            io.truncate(file, 2000 * step)
        io.fsync(file)
    io.barrier()
    io.write(file, 40000 + rank * 3000, io.pattern("tail%d" % rank, 3000))
    io.fsync(file)
