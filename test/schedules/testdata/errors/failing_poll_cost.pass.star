ranks = 16
def run(io, rank):
    if rank == 0:
        for step in range(4):
            io.create("/r%d" % step)
    if rank >= 1:
        def wait(path):
            for _ in range(600):
                if io.exists(path):
                    return
            fail("timeout")
        for step in range(4):
            wait("/r%d" % step)
            io.create("/o%d.%d" % (step, rank))
