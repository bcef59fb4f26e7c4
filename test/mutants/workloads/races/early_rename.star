# Without a delay, the rename comes before the create.
ranks = 2

def setup(io):
    io.create("/old")

def run(io, rank):
    if rank == 0:
        io.rename("/old", "/new")
    else:
        for _ in range(8):
            io.exists("/absent")
        io.create("/other")
    io.barrier()
    if rank == 0:
        io.fsync_dir("/")
