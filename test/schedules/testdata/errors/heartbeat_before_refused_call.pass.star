ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/a", "x")
    f = io.create("/hb")
    for i in range(3):
        if io.exists("/a"):
            break
        io.write(f, i, "x")
    io.exists("/a") or raise_timeout("timeout")
    io.read_file("/a")
