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
        return
    for s in range(2):
        ok = wait(io, "/a", 2)
        if not ok:
            touch(io, "/late%d" % s)
    ok or raise_timeout("timeout")
