ranks = 2
def run(io, rank):
    if rank == 0:
        for count in range(9):
            if io.exists("/ready"):
                break
        if count == 2:
            fail("third attempt")
    if rank >= 1:
        io.create("/ready")
