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
    if rank == 0:
        write_file(io, "/ready", "1")
    if not io.exists("/ready"): return False
    write_file(io, "/out.%d" % rank, "1")
