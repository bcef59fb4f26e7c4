# A server may serve the syncs of several ranks with one disk call.
ranks = 3

def setup(io):
    io.create("/shared", stripe_count = 1)

def run(io, rank):
    file = io.open("/shared")
    io.attempt(io.write, file, 1000 * rank, io.pattern("rank %d" % rank, 1000))
    retry_call(io, io.fsync, file)
