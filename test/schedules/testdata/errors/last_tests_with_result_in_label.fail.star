ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank > 0:
        put(io, "/data", "x")
        touch(io, "/done")
        return
    if not wait(io, "/done"):
        io.mark("fallback")
    io.exists("/data") or fail("no input")
