# 1,024 ranks, 10 GiB and about 20,000 calls through the checkpoint library. Each unit holds all data in memory.
ranks = 1024

def run(io, rank):
    for step in range(1, 3):
        io.checkpoint("/checkpoints", step, io.pattern("state/%d/%d" % (step, rank), 5 * 1024 * 1024))
