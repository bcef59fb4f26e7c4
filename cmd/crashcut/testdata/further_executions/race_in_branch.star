# Rank 1 appends to the log only if it is early, which it is not in the first execution. Rank 0 can then truncate the log just before.
ranks = 2

def setup(io):
    io.write(io.create("/log"), 0, "old")
    io.create("/running")

def run(io, rank):
    if rank == 0:
        io.write(io.create("/log"), 0, "new")
        io.unlink("/running")
        return
    for _ in range(12):
        io.write(io.create("/scratch"), 0, "x")
    if io.exists("/running"):
        io.write(io.open("/log"), io.size("/log"), "entry")

def check(io):
    if io.holds("/log", 0, "entry"):
        fail("the log has no header")
