ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/grid", "x")
    for name in ["u", "v"]:
        for _ in range(2):
            if io.exists("/grid"):
                break
        io.exists("/grid") or raise_timeout("timeout")
        put(io, "/" + name, io.read_file("/grid"))
