ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait(io, last, left):
    size = io.size("/a") if io.exists("/a") else -1
    if size >= 0 and size == last:
        return True
    return left > 0 and wait(io, size, left - 1)
def run(io, rank):
    if rank:
        return put(io, "/a", "x")
    wait(io, -1, 4) or raise_timeout("timeout")
