ranks = 2
def run(io, rank):
    if rank == 0:
        has_input = io.exists("/input")
        for step in range(3):
            if io.exists("/stop"):
                break
            io.create("/o%d" % step)
        has_input or fail("no input")
    if rank >= 1:
        io.create("/input")
        while not io.exists("/o2"):
            pass
        io.create("/stop")
