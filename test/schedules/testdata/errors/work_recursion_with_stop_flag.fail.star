ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def save(io, n):
    if n == 0 or io.exists("/stop"):
        return 0
    return int(io.exists("/grid")) + save(io, n - 1)
def run(io, rank):
    if rank == 0:
        return put(io, "/grid", "x")
    save(io, 3) or fail("lost")
