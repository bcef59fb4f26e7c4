ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/data")
        touch(io, "/done")
        return
    f = io.create("/hb")
    for _ in range(3):
        if io.exists("/done"):
            break
        io.write(f, 0, "x")
    for p in ("/data", "/done"):
        io.exists(p) or raise_timeout("no " + p)
