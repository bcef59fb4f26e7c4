ranks = 2
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    if rank == 0:
        io.create("/a"); io.create("/b"); return
    alive = io.exists("/a")
    if wait(io, "/b"): return
    if alive and wait(io, "/b"): return
    raise_timeout("timeout")
