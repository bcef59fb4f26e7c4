ranks = 2
def run(io, rank):
    if rank == 0:
        for outer in range(3):
            for inner in range(3):
                if io.exists("/ready"):
                    return
        fail("timeout")
    if rank >= 1:
        io.create("/ready")
