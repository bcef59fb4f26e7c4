ranks = 2
def run(io, rank):
    if rank == 0:
        io.create("/progress"); io.create("/ready"); return
    for attempt in range(4):
        if io.exists("/ready"): return
        if attempt == 1: print("slow", io.exists("/progress"))
    raise_timeout("timeout")
