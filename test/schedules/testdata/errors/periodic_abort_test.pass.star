ranks = 2
def run(io, rank):
    if rank == 0:
        for attempt in range(12):
            if io.exists("/ready"):
                return
            if attempt % 4 == 3 and io.exists("/abort"):
                return
        raise_timeout("timeout")
    if rank >= 1:
        io.create("/ready")
