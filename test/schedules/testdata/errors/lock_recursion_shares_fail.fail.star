ranks = 2
def touch(io, path):
    io.close(io.create(path))
def acquire(io, n):
    if not io.attempt(io.mkdir, "/lock"):
        return n
    return acquire(io, n + 1) if n < 4 else None
def setup(io):
    io.mkdir("/lock")
def run(io, rank):
    if rank == 0:
        io.rmdir("/lock")
        return touch(io, "/input")
    n = acquire(io, 0)
    (n == None or n >= 2 and not io.exists("/input")) and fail("bad")
