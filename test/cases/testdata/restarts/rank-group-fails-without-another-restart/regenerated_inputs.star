ranks = 4
STEP_COUNT = 30

def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)

def setup(io):
    for rank in range(ranks):
        write_file(io, "/input.%d" % rank, "mesh")

def run(io, rank):
    file = io.create("/log.%d" % rank)
    for step in range(STEP_COUNT):
        io.write(file, step, "x")
        io.fsync(file)

def restart(io, rank):
    if rank == 0:  # Regenerates all inputs, so each rank can rewrite its own in place.
        for other in range(ranks):
            write_file(io, "/input.%d" % other, "mesh")
    write_file(io, "/input.%d" % rank, io.read_file("/input.%d" % rank) + b" refined")

def check(io):
    for rank in range(ranks):
        io.expect("/input.%d" % rank, 0, "mesh refined")
