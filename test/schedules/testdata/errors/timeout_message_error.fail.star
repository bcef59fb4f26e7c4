ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/ready")
        return
    for _ in range(30):
        if io.exists("/ready"):
            return
    fail("timeout on rank " + rank)
