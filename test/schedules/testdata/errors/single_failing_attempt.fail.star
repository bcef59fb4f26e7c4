ranks = 2
def run(io, rank):
    if rank == 0:
        for _ in range(1):
            if io.exists("/data"):
                return
        fail("missing")
    else:
        io.create("/index")
        io.create("/data")
