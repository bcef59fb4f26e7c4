ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/input")
        io.create("/stop")
        return
    has = False
    if io.exists("/input"):
        has = True
    for step in range(3):
        if io.exists("/stop"):
            return
        io.close(io.create("/out%d" % step))
    if not has: fail("no input")
