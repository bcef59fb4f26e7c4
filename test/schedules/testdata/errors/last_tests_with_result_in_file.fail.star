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
    if wait(io, "/a"):
        touch(io, "/stopped")
    io.exists("/in") or io.exists("/stopped") or fail("no input")
