HAS_BUG = True
ranks = 2

def run(io, rank):
    if rank == 0:
        io.create("/ready")
        return
    for _ in range(600):
        if io.exists("/ready"):
            break
    if not HAS_BUG and not io.exists("/ready"):
        raise_timeout("timeout")
    io.create("/commit")

def check(io):
    if io.exists("/commit") and not io.exists("/ready"):
        fail("the commit precedes /ready")
