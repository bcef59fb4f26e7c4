ranks = 8
def run(io, rank):
    if rank == 0:
        io.create("/ready")
    if rank >= 1:
        waited, delay = 0, 1
        while not io.exists("/ready"):
            waited += delay
            delay = min(2 * delay, 60)
            if waited > 36000:
                fail("timeout")
