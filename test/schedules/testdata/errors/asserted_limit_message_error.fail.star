ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/a")
        return
    n = 0
    while not io.exists("/a"):
        n += 1
        n < 20 or fail("timeout after " + n)
