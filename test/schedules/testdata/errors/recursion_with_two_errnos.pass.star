ranks = 2
def acquire(io, delays):
    if io.attempt(io.mkdir, "/d/lock"):
        delays or raise_timeout("timeout")
        acquire(io, delays[1:])
def run(io, rank):
    if rank == 0:
        io.mkdir("/d")
        if not io.attempt(io.mkdir, "/d/lock"):
            io.rmdir("/d/lock")
        return
    acquire(io, [1, 2])
    io.rmdir("/d/lock")
