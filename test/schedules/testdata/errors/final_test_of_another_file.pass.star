ranks = 2
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        put(io, "/data", "hello")
        return touch(io, "/ready")
    wait(io, "/ready")
    io.exists("/data") or raise_timeout("timeout")
