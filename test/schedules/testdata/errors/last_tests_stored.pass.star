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
        touch(io, "/a")
        touch(io, "/b")
        touch(io, "/done")
        return
    wait(io, "/done")
    a = io.exists("/a")
    b = io.exists("/b")
    a and b or raise_timeout("timeout")
