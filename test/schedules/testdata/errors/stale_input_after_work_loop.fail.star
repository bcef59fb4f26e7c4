ranks = 2
def run(io, rank):
    if rank == 0:
        v = io.exists("/input")
        for s in range(3):
            if io.exists("/stop"):
                return
            io.create("/w%d" % s)
        v or fail("no input")
    if rank >= 1:
        io.create("/input")
        io.create("/stop")
