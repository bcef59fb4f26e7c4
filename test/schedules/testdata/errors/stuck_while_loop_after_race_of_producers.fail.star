ranks = 3
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def wait(io, path):
    n = 0
    while not io.exists(path):
        n += 1
        if n > 3:
            return False
    return True
def run(io, rank):
    if rank == 1:
        skip = io.exists("/x")
        touch(io, "/data")
        skip or touch(io, "/done")
    elif rank == 2:
        touch(io, "/x")
    else:
        wait(io, "/done")
        io.exists("/data") or fail("missing")
