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
        total = 0
        for index in range(3):
            if io.exists("/grid"):
                total += len(io.read_file("/grid"))
        total > 0 or fail("no data")
    io.barrier()
