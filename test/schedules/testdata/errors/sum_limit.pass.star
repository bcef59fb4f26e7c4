ranks = 2
def run(io, rank):
    if rank == 0:
        waited = 0.0
        while waited < 2.0 and not io.exists("/ready"):
            waited += 0.5
        if waited >= 2.0:
            raise_timeout("timeout")
    if rank >= 1:
        io.create("/ready")
