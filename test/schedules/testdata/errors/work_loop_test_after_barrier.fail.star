ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        put(io, "/grid", "x")
    else:
        for name in ["u", "v", "w"]:
            if io.exists("/grid"):
                put(io, "/" + name, io.read_file("/grid"))
    io.barrier()
    if rank == 1:
        io.exists("/w") or fail("no output")
