# A sync covers the writes of another rank, also through a handle that is opened later.
ranks = 2

def setup(io):
    io.write(io.create("/shared", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 5000))

def run(io, rank):
    if rank == 1:
        file = io.open("/shared")
        retry_call(io, io.write, file, 4000, io.pattern("new", 5000))
        io.attempt(io.close, file)
        retry_call(io, io.mkdir, "/directory")
    io.barrier()
    file = io.open("/shared")
    if rank == 0:
        io.attempt(io.write, file, 0, io.pattern("header", 100))
        retry_call(io, io.fsync_dir, "/")
    retry_call(io, io.fsync, file)
