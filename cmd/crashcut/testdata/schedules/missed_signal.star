# If rank 0 runs ahead, rank 1 misses the signal and polls for far longer than the first execution takes.
ranks = 2

def run(io, rank):
    if rank == 0:
        io.create("/signal")
        for _ in range(9):
            io.exists("/other")
        io.unlink("/signal")
        return
    for _ in range(3000):
        if io.exists("/signal"):
            return
    fail("timeout")
