# Both ranks can meet the restarted server, and the slower one must not repair it again.
ranks = 2

def setup(io):
    io.write(io.create("/file", stripe_count = 1), 0, io.pattern("old", 300))

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        retry_call(io, io.truncate, file, 100)
    io.barrier()
    retry_call(io, io.write, file, 100 + 100 * rank, io.pattern("record of %d" % rank, 100))
    retry_call(io, io.fsync, file)
