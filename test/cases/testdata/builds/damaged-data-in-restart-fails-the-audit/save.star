ranks = 2
def save(io, rank):
    file = io.create("/part.%d.tmp" % rank, stripe_count = 2)
    io.write(file, 0, io.pattern(str(rank), 200000))
    io.fsync(file)
    io.rename("/part.%d.tmp" % rank, "/part.%d" % rank)
    io.fsync_dir("/")
def run(io, rank):
    save(io, rank)
def restart(io, rank):
    if not io.exists("/part.%d" % rank):
        save(io, rank)
def check(io):
    for rank in range(ranks):
        io.expect("/part.%d" % rank, 0, io.pattern(str(rank), 200000))
