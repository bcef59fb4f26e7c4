# A failed Save is repeated, beside a step of an earlier job that it must retain.
ranks = 2

def setup(io):
    io.checkpoint("/steps", 1, io.pattern("earlier job", 100))

def run(io, rank):
    retry_call(io, io.checkpoint, "/steps", 2, io.pattern("rank %d" % rank, 100), "shared-file")
