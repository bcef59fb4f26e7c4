# The Save prunes the step of an earlier job.
ranks = 2

def setup(io):
    io.checkpoint("/steps", 1, io.pattern("earlier job", 100))

def run(io, rank):
    io.attempt(io.checkpoint, "/steps", 2, io.pattern("rank %d" % rank, 100), keep = 1)
