ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    io.write(io.create(path + ".tmp"), 0, data)
    io.rename(path + ".tmp", path)
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        put(io, "/data", "x")
        touch(io, "/done")
        return
    wait(io, "/done")
    io.exists("/data") or raise_timeout("no data")
    io.exists("/done") or raise_timeout("timeout")
