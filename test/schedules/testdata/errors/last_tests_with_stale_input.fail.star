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
        touch(io, "/in")
        touch(io, "/a")
        return
    has = io.exists("/in")
    wait(io, "/a")
    io.exists("/a") or has or fail("no input")
