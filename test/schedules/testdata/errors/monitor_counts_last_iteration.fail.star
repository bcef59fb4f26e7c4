ranks = 2
def run(io, rank):
    if rank == 0:
        count = 0
        for _ in range(2):
            if io.exists("/stop"):
                break
            if io.exists("/index") and not io.exists("/data"):
                count += 1
        count > 1 and fail("ahead")
    else:
        io.create("/index")
        io.create("/data")
