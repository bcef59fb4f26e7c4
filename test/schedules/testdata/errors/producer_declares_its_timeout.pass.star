ranks = 3
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        io.create("/ready")
    if rank == 1:
        if not poll(io, "/ready", 9):
            print("giving up")
            return raise_timeout("not ready")
        io.create("/done")
    if rank >= 2:
        poll(io, "/done", 50) or fail("timeout")
