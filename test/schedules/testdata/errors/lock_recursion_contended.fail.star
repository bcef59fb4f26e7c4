ranks = 2
def touch(io, path):
    io.close(io.create(path))
def acquire(io, attempts):
    if not io.attempt(io.mkdir, "/lock"):
        return attempts
    return acquire(io, attempts + 1) if attempts < 3 else fail("timeout")
def setup(io):
    io.mkdir("/lock")
def run(io, rank):
    if rank == 0:
        io.rmdir("/lock")
        touch(io, "/input")
        return
    if acquire(io, 0) >= 2:
        io.exists("/input") or fail("no input")
