ranks = 2
def run(io, rank):
    if rank == 0:
        is_bad = False
        for _ in range(5):
            if io.exists("/stop"):
                break
            if io.exists("/index") and not io.exists("/data"):
                is_bad = True
        is_bad and fail("ahead")
    else:
        io.create("/index")
        io.create("/data")
