ranks = 2
def touch(io, path):
    io.close(io.create(path))
def sample(io, n, last):
    return last if n == 0 else sample(io, n - 1, io.exists("/input"))
def run(io, rank):
    if rank == 0:
        return touch(io, "/input")
    sample(io, 3, None) or fail("no input")
