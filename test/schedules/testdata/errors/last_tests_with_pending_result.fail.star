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
    any([wait(io, "/a"), io.exists("/in")]) or fail("no input")
