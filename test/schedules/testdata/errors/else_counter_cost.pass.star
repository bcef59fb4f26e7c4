ranks = 8
def run(io, rank):
    if rank == 0:
        io.create("/ready")
    else:
        count = 0
        while True:
            if io.exists("/ready"):
                break
            else:
                count += 1
                if count > 600:
                    fail("timeout")
