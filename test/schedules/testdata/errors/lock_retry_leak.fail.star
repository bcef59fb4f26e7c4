ranks = 2
def run(io, rank):
    delays = [1, 2, 4]
    while io.attempt(io.mkdir, "/lock"):
        if not delays:
            fail("timeout")
        delays.pop(0)
    if rank == 1:
        io.rmdir("/lock")
