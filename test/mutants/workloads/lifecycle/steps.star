# Checkpoints in a directory that the program has made without a sync.
ranks = 2

def run(io, rank):
    if rank == 0:
        for path in ["/out", "/out/logs", "/out/steps", "/out/plots"]:
            io.mkdir(path)
    io.barrier()
    for step in [8, 9, 10]:
        io.checkpoint("/out/steps", step, io.pattern("%d/%d" % (step, rank), 6000), keep = 2)
