ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/a", "x")
    log = io.create("/log")
    seen = False
    for tick in range(4):
        if io.exists("/a"):
            seen = True
            io.write(log, 0, "alive")
    seen or raise_timeout("timeout")
