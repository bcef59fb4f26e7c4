ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/config")
        io.create("/hint")
        return
    has = io.exists("/config")
    for _ in range(3):
        if io.exists("/hint"):
            return
    if not has:
        fail("no config")
