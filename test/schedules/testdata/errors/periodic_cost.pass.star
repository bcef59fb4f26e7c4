ranks = 8
def run(io, rank):
    if rank == 0:
        io.create("/ready")
    if rank >= 1:
        for attempt in range(600):
            if io.exists("/ready"):
                return
            if attempt % 100 == 0:
                print("attempt %d" % attempt)
        fail("timeout")
