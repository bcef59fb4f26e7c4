ranks = 2
def run(io, rank):
    if rank == 0:
        t = [0]
        def tick():
            t[0] += 1
            if t[0] > 4:
                raise_timeout("timeout")
        while not io.exists("/ready"):
            tick()
    if rank >= 1:
        io.create("/ready")
