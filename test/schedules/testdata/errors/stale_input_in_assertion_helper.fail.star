ranks = 2
def require(ok, m):
    if not ok: fail(m)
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
    require(has, "no input")
