ranks = 2
def put(io, path, data):
    io.write(io.create(path + ".tmp"), 0, data)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 1:
        put(io, "/grid", "x")
        return
    total = 0
    for s in range(5):
        if io.exists("/grid"):
            total += 1
            if s == 2:
                break
    total or fail("no output")
