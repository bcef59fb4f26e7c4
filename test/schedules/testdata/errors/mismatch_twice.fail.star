ranks = 2
def run(io, rank):
    if rank == 0:
        count = 0
        for _ in range(6):
            if io.exists("/done"):
                break
            if io.exists("/index"):
                count += 1
        if count > 1:
            fail("ahead")
    if rank >= 1:
        io.create("/index")
        io.create("/done")
