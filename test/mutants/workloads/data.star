# Calls on file data: striped, shared and sparse writes, overwrites, truncates, replacement and removal.
ranks = 2
unit = 4096

def write_file(io, path, length, stripe_count):
    file = io.create(path, stripe_count = stripe_count, stripe_size = unit)
    io.write(file, 0, io.pattern(path, length))
    io.fsync(file)
    return file

def setup(io):
    io.mkdir("/data")
    io.close(write_file(io, "/data/input", 10 * unit, 10))
    for rank in range(ranks):
        io.close(write_file(io, "/data/state.%d" % rank, 10 * unit, 10))
    io.close(io.create("/data/shared", stripe_count = 4, stripe_size = unit))

def run(io, rank):
    # Rank 0 syncs the writes of all ranks.
    shared = io.open("/data/shared")
    io.write(shared, rank * 2 * unit, io.pattern("shared%d" % rank, unit + 500))
    io.barrier()
    if rank == 0:
        io.fsync(shared)
    io.close(shared)

    log = write_file(io, "/data/log.%d" % rank, 2 * unit + 100, 3)
    io.fsync_dir("/data")
    io.write(log, 100, io.pattern("overwrite", unit))
    io.fsync(log)
    io.truncate(log, unit)
    io.truncate(log, 3 * unit)
    io.fsync(log)
    io.close(log)

    io.close(write_file(io, "/data/state.%d.tmp" % rank, 10 * unit, 10))
    io.rename("/data/state.%d.tmp" % rank, "/data/state.%d" % rank)
    io.fsync_dir("/data")
    io.barrier()
    io.unlink("/data/log.%d" % rank)
    io.fsync_dir("/data")
    io.mark("done%d" % rank)

# The check follows from the contract, so a bug of the file system must never be blamed on it.
def check(io):
    io.for_each(range(ranks), check_rank)

def check_rank(io, rank):
    path = "/data/state.%d" % rank
    if io.reached("done%d" % rank) or not io.holds(path, 0, io.pattern(path, 10 * unit)):
        io.expect(path, 0, io.pattern(path + ".tmp", 10 * unit))
