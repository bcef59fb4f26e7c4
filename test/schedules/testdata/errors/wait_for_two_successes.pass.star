ranks = 2
def put(io, path, data):
    io.write(io.create(path + ".tmp"), 0, data)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 1:
        put(io, "/grid", "x")
        return
    stable = 0
    for s in range(6):
        if io.exists("/grid"):
            stable += 1
            if stable == 2:
                break
    stable == 2 or raise_timeout("timeout")
