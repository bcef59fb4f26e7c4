ranks = 2
def touch(io, path):
    io.close(io.create(path))
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        touch(io, "/done")
        touch(io, "/data")
        return
    wait(io, "/done")
    for p in ("/done", "/data"):
        io.exists(p) or fail("no " + p)
