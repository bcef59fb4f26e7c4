# Two ranks overwrite one range of two stripes.
ranks = 2

def setup(io):
    io.write(io.create("/f", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 8192))

def run(io, rank):
    file = io.open("/f")
    io.write(file, 0, io.pattern("new%d" % rank, 8192))
    io.barrier()
    io.fsync(file)
