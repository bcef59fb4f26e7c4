ranks = 3

def run(io, rank):
    file = io.create("/p.%d" % rank)
    io.write(file, 0, "data")
    if rank != 1:
        io.fsync(file)
    io.fsync_dir("/")
    io.barrier()
    if rank == 0:
        io.create("/done")

def check(io):
    results = [io.exists("/p.%d" % rank) and io.holds("/p.%d" % rank, 0, "data") for rank in range(3)]
    if io.exists("/done") and not all(results):
        fail("bad")
