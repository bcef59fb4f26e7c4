ranks = 2
def run(io, rank):
    if rank == 0:
        for name in ["/x", "/y"]:
            if io.exists(name):
                return
        fail("none")
    if rank >= 1:
        io.create("/y")
