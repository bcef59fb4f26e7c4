# Rank 1 removes the state only if it finds neither replica, so the first execution does not have that call.
ranks = 3

def setup(io):
    io.create("/state")

def run(io, rank):
    log = io.create("/log%d" % rank)
    for _ in range(200 if rank == 1 else 1):
        io.write(log, 0, "step")
        io.fsync(log)
    if rank != 1:
        io.create("/replica%d" % rank)
    elif not io.exists("/replica0") and not io.exists("/replica2"):
        io.unlink("/state")

def check(io):
    if not io.exists("/state"):
        fail("no state")
