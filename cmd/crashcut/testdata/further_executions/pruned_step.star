# The step that the reader has selected is pruned if the reader is held for two steps.
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

ranks = 2
def setup(io):
    write_file(io, "/latest", "0")
    write_file(io, "/s0", "data")
def run(io, rank):
    if rank == 0:
        for step in range(1, 6):
            write_file(io, "/s%d" % step, "data")
            write_file(io, "/tmp", str(step))
            io.rename("/tmp", "/latest")
            if step >= 3:
                io.unlink("/s%d" % (step - 2))
    else:
        io.read_file("/s" + str(io.read_file("/latest")))
