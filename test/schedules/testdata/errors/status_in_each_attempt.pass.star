ranks = 2
def run(io, rank):
    if rank == 0:
        f = io.create("/status")
        for i in range(4):
            if io.exists("/ready"):
                return
            io.write(f, 0, "attempt %d" % i)
        raise_timeout("timeout")
    if rank >= 1:
        io.create("/ready")
