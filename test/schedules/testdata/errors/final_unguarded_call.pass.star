ranks = 2
def run(io, rank):
    if rank == 0:
        for attempt in range(4):
            if attempt == 3:
                io.exists("/f") or raise_timeout("timeout")
                io.open("/f")
            elif io.attempt(io.open, "/f") == None:
                break
    if rank >= 1:
        io.create("/f")
