ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/ready")
        return
    waited, delay = 0, 1
    while not io.exists("/ready"):
        waited += delay
        delay *= 2
        if waited > 600:
            fail("timeout after " + waited)
