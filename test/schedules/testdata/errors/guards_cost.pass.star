ranks = 16
def run(io, rank):
    if rank >= 0:
        for step in range(4):
            if not io.exists("/s%d" % step):
                io.attempt(io.mkdir, "/s%d" % step)
            io.create("/s%d/%d" % (step, rank))
