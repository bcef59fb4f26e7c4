ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/grid", "x")
    written = []
    for name in ["u", "v", "w"]:
        if io.exists("/stop"):
            break
        if io.exists("/grid"):
            put(io, "/" + name, io.read_file("/grid"))
            written.append(name)
    written or fail("no field was written")
