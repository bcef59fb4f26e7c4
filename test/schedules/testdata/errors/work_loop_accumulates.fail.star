ranks = 2
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/grid", "xyz")
    fields = []
    for index in range(3):
        if io.exists("/grid"):
            fields.append(io.read_file("/grid", index, 1))
    fields or fail("no field was read")
