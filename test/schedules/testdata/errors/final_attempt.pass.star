ranks = 2
def run(io, rank):
    if rank == 0:
        for attempt in range(4):
            error = io.attempt(io.open, "/f")
            if error == None:
                break
            if attempt == 3:
                raise_timeout(error)
    if rank >= 1:
        io.create("/f")
