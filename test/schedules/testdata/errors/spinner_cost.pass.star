ranks = 8
def run(io, rank):
    if rank == 0:
        return io.create("/ready")
    for attempt in range(600):
        if io.exists("/ready"):
            return
        print("waiting" + "." * (attempt % 4))
    fail("timeout")
