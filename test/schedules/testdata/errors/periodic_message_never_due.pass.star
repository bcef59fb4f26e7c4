ranks = 2
def run(io, rank):
    if rank == 0:
        for attempt in range(3):
            if io.exists("/data"):
                return
            if attempt == 7:
                print("attempt " + attempt)
    else:
        io.create("/index")
        io.create("/data")
