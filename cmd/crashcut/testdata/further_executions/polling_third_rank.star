# Rank 1 does not wait for the rewrite, while rank 2 polls.
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

ranks = 3
def setup(io):
    write_file(io, "/step", "1")
def run(io, rank):
    if rank == 0:
        write_file(io, "/step", "2")
        io.close(io.create("/ready"))
    elif rank == 1:
        for index in range(10):
            write_file(io, "/output.%d" % index, "data")
        int(str(io.read_file("/step")))
    else:
        while not io.exists("/ready"):
            pass
        int(str(io.read_file("/step")))
