ranks = 3
def wait(io, p):
    for _ in range(50):
        if io.exists(p): return True
    return False
def run(io, rank):
    if rank < 2:
        io.create("/d%d" % rank); return
    pending = [p for p in ["/d0", "/d1"] if not io.exists(p)]
    for _ in range(4):
        if not pending: break
        pending = [p for p in pending if not io.exists(p)]
    if pending: raise_timeout("timeout")
