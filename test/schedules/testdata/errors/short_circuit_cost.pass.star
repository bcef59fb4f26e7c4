ranks = 8
def run(io, rank):
    if rank >= 0:
        for step in range(4):
            io.create("/d%d.%d" % (step, rank))
            while not all([io.exists("/d%d.%d" % (step, other)) for other in range(ranks)]):
                pass
