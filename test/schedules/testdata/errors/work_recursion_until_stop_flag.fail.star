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
    def save(items):
        if not items:
            return 0
        if io.exists("/stop"):
            return 9
        return int(io.exists("/grid")) + save(items[1:])
    save([1, 2, 3]) or fail("lost")
