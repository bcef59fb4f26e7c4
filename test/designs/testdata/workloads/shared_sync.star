# Rank 0 syncs what both ranks have written.
ranks = 2

def setup(io):
    io.close(io.create("/f", stripe_count = 2, stripe_size = 4096))

def run(io, rank):
    file = io.open("/f")
    for index in range(2):
        io.write(file, 4096 * rank + 2048 * index, io.pattern("%d/%d" % (rank, index), 2048))
    io.barrier()
    if rank == 0:
        io.fsync(file)
    io.barrier()
    io.close(file)
