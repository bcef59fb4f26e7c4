ranks = 2
def run(io, rank):
    if rank == 0:
        count = 0
        for count in range(4):
            if io.exists("/data"):
                return
            if io.exists("/index"):
                if count > 1:
                    fail("ahead " + count)
    else:
        io.create("/index")
        io.create("/data")
