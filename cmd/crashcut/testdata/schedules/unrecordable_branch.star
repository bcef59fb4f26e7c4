# If rank 0 runs ahead, rank 1 exceeds the limit of io calls in one recording.
ranks = 2

def run(io, rank):
    if rank == 0:
        for _ in range(9):
            io.exists("/other")
        io.create("/signal")
    elif io.exists("/signal"):
        for _ in range(300000):
            io.pattern("block", 1)
