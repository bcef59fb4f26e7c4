ranks = 4
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
def setup(io):
    for rank in range(ranks):
        write_file(io, "/input.%d" % rank, "mesh")
def run(io, rank):
    file = io.create("/log.%d" % rank)
    for step in range(30):
        io.write(file, step, "x")
        io.fsync(file)
def restart(io, rank):
    if not io.exists("/out.%d" % rank): write_file(io, "/out.%d" % rank, "1")
    if rank == 3 and io.size("/out.%d" % rank) == 0: return "empty"
