ranks = 2
def run(io, rank):
    if rank == 0:
        if io.exists("/out") and not io.attempt(io.mkdir, "/out/lock"):
            io.rmdir("/out/lock")
        return
    for _ in range(3):
        error = io.attempt(io.mkdir, "/out/lock")
        if not error:
            break
        if "exists" in error:
            fail("unexpected error: " + error)
        io.attempt(io.mkdir, "/out")
    io.rmdir("/out/lock")
