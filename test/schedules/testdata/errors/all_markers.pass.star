ranks = 4
def run(io, rank):
    if rank >= 0:
        io.create("/d%d" % rank)
        for _ in range(40):
            if all([io.exists("/d%d" % other) for other in range(ranks)]):
                return
        fail("timeout")
