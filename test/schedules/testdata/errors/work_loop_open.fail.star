ranks = 2
def run(io, rank):
    if rank == 0:
        for step in range(3):
            if io.exists("/stop"):
                break
            io.create("/o%d" % step)
        io.open("/input")
    if rank >= 1:
        io.create("/input")
        io.create("/stop")
