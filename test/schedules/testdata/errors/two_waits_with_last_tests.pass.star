ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def wait(io, path):
    n = 0
    while not io.exists(path) and n < 3:
        n += 1
    return io.exists(path)
def run(io, rank):
    if rank:
        put(io, "/in", "x")
        return touch(io, "/a")
    wait(io, "/a") or wait(io, "/a") or raise_timeout("timeout")
