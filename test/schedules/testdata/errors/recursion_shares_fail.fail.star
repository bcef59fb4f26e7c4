ranks = 2
def touch(io, path):
    io.close(io.create(path))
def wait(io, n):
    if io.exists("/ready"):
        return n
    return wait(io, n + 1) if n < 4 else None
def run(io, rank):
    if rank == 0:
        touch(io, "/ready")
        return touch(io, "/input")
    n = wait(io, 0)
    (n == None or n >= 2 and not io.exists("/input")) and fail("bad")
