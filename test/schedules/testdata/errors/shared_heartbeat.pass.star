ranks = 2
def setup(io):
    io.create("/log")
def run(io, rank):
    if rank == 0:
        log = io.open("/log")
        for _ in range(3):
            if io.exists("/ready"):
                return
            io.write(log, io.size("/log"), "w")
        raise_timeout("timeout")
    if rank >= 1:
        io.write(io.open("/log"), io.size("/log"), "r")
        io.create("/ready")
