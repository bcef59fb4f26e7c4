ranks = 2
def touch(io, path):
    io.close(io.create(path))
def acquire(io, n):
    if not io.attempt(io.mkdir, "/lock"):
        return n
    n < 4 or fail("timeout")
    return acquire(io, n + 1)
def run(io, rank):
    n = acquire(io, 0)
    if rank == 0:
        io.rmdir("/lock")
        touch(io, "/input")
        return
    if n >= 2 and not io.exists("/input"):
        fail("no input")
    io.rmdir("/lock")
