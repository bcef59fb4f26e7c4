ranks = 2
def run(io, rank):
    if rank == 0:
        for delay in [1, 2, None, 4]:
            if io.exists("/data"):
                return
            print("waiting %d s" % delay)
    else:
        io.create("/index")
        io.create("/data")
