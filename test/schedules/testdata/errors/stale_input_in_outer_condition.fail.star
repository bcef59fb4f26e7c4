ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/input")
        io.create("/stop")
        return
    has = io.exists("/input")
    for step in range(3):
        if io.exists("/stop"):
            return
        io.close(io.create("/out%d" % step))
    if not has:
        if rank > 0: fail("no input")
