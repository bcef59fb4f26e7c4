# Without a delay, the unlink comes long after the sync.
ranks = 2

def setup(io):
    io.write(io.create("/f", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 9000))

def run(io, rank):
    if rank == 0:
        io.fsync_dir("/")
    else:
        for _ in range(20):
            io.exists("/f")
        io.unlink("/f")
