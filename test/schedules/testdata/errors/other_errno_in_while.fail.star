ranks = 2
def run(io, rank):
    if rank == 0:
        if not io.attempt(io.mkdir, "/out/lock"):
            io.rmdir("/out/lock")
        return
    while True:
        error = io.attempt(io.mkdir, "/out/lock")
        if not error:
            break
        if "no such" not in error:
            fail("unexpected error: " + error)
        io.mkdir("/out")
    io.rmdir("/out/lock")
