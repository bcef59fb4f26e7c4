ranks = 2

def run(io, rank):
    io.checkpoint("/checkpoints", 1, io.pattern("state", 70000 * rank))
