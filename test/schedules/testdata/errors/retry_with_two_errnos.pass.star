ranks = 2
def run(io, rank):
    if rank == 0:
        io.mkdir("/d")
        if not io.attempt(io.mkdir, "/d/lock"):
            io.rmdir("/d/lock")
        return
    delays = [1, 2]
    while io.attempt(io.mkdir, "/d/lock"):
        delays or raise_timeout("timeout")
        delays.pop()
    io.rmdir("/d/lock")
