# Insertions: 2. Rank 0 publishes a marker with no sync of the parts, and no barrier.
ranks = 3

def setup(io):
    io.mkdir("/parts")
    io.mkdir("/markers")

def run(io, rank):
    file = io.create("/parts/%d" % rank)
    for index in range(1 + 4 * rank):
        io.write(file, 4 * index, "data")
    io.close(file)
    if rank == 0:
        io.close(io.create("/markers/done"))

def check(io):
    if io.exists("/markers/done"):
        for rank in range(ranks):
            io.expect("/parts/%d" % rank, 0, "data" * (1 + 4 * rank))
