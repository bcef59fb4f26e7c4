# Each rank appends three records to its own log and syncs each, with no barrier.
# It is the hardest known shape for the total, whose cost grows with the number of ranks.

ranks = 64
record_size = 119095

def setup(io):
    io.mkdir("/logs")

def run(io, rank):
    file = io.create("/logs/rank.%d" % rank, stripe_count = 10, stripe_size = 65536)
    io.fsync_dir("/logs")
    for step in range(3):
        io.write(file, step * record_size, io.pattern("%d/%d" % (rank, step), record_size))
        io.fsync(file)
    io.close(file)
