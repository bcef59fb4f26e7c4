ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/grid", "x")
    count = 0
    for name in ["u", "v", "w"]:
        if io.exists("/stop"):
            break
        if io.exists("/grid"):
            count += 1
    count == 3 or fail("lost")
