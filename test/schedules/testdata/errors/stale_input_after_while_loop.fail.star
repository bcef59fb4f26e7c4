ranks = 2
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    if rank == 0:
        io.create("/config"); io.create("/hint"); return
    has = io.exists("/config")
    n = 0
    while n < 3:
        n += 1
        if io.exists("/hint"): return
    if not has: fail("no config")
