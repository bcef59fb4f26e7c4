ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank:
        return put(io, "/grid", "x")
    for _ in range(3):
        if io.exists("/grid") and io.exists("/optional"):
            break
    io.exists("/grid") or raise_timeout("timeout")
    io.read_file("/grid")
