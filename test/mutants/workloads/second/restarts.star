# Checkpoints of 40 ranks with uneven sizes, of which one is empty, at steps of one and two digits.
ranks = 40

def run(io, rank):
    for step in [8, 9, 10, 11]:
        size = 0 if rank == 1 else 1000 + 7 * rank + step
        io.checkpoint("/restart", step, io.pattern("%d.%d" % (rank, step), size), layout="shared-file", keep=3)
