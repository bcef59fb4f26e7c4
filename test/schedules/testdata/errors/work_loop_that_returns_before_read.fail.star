ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    io.write(io.create(path + ".tmp"), 0, data)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 1:
        put(io, "/grid", "x")
        touch(io, "/stop")
        return
    for s in range(3):
        if io.exists("/grid") and io.exists("/stop"):
            return
        touch(io, "/o%d" % s)
    io.read_file("/grid")
