# Without a delay, the write comes long after the truncate.
ranks = 2

def setup(io):
    io.write(io.create("/f", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 9000))

def run(io, rank):
    file = io.open("/f")
    if rank == 0:
        io.truncate(file, 0)
    else:
        for _ in range(20):
            io.exists("/f")
        io.write(file, 0, io.pattern("new", 8192))
    io.barrier()
    io.fsync(file)
