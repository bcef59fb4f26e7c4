ranks = 2

def run(io, rank):
    io.checkpoint("/old", 1, "rank %d" % rank)

def restart(io, rank):
    # Each attempt saves into a directory of its own.
    if rank == 0:
        io.mkdir("/attempts/%d" % len(io.list_dir("/attempts")))
        io.fsync_dir("/attempts")
    io.checkpoint("/attempts/%d" % (len(io.list_dir("/attempts")) - 1), 1, "rank %d" % rank)

def setup(io):
    io.mkdir("/attempts")
