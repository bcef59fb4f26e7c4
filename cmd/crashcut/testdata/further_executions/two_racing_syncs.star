# On ext4-writeback, this fails if the sync of rank 0 follows a write of rank 2, and the sync of rank 1 follows the writes of rank 0.
ranks = 3

def setup(io):
    io.create("/a", stripe_count = 1)
    io.create("/b", stripe_count = 1)

def run(io, rank):
    if rank == 0:
        io.fsync(io.open("/b"))
        io.write(io.open("/b"), 12288, "x")
        io.write(io.open("/a"), 16384, "x")
    elif rank == 1:
        io.write(io.open("/b"), 20480, "x")
        io.fsync(io.open("/a"))
    else:
        io.fsync(io.open("/a"))
        io.write(io.open("/b"), 32768, "x")

def check(io):
    if io.holds("/b", 12288, "x") and not io.holds("/b", 20480, "x") and io.holds("/a", 16384, "x"):
        fail("only rank 0 has written")
