ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait(io, path):
    for _ in range(3):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank:
        return touch(io, "/a")
    ok = False
    for r in range(2):
        ok = wait(io, "/a")
        if ok:
            touch(io, "/ack")
    ok or raise_timeout("timeout")
