ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank:
        wait(io, "/req") or fail("timeout")
        return put(io, "/ans", "x")
    for _ in range(2):
        if io.exists("/ans"):
            return
        touch(io, "/req")
    raise_timeout("timeout")
