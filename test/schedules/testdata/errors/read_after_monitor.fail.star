ranks = 2
def run(io, rank):
    if rank == 1:
        return io.create("/lock")
    count = 0
    for _ in range(3):
        if io.exists("/stop"):
            break
        if io.exists("/lock"):
            count += 1
    if count == 0 and io.exists("/lock"):
        fail("the lock has appeared")
