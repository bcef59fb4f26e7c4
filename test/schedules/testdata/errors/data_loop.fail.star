ranks = 2
def setup(io):
    io.create("/f0")
    io.create("/f1")
def run(io, rank):
    if rank == 0:
        total = 0
        for other in range(ranks):
            total += io.size("/f%d" % other)
        if total == 0:
            fail("empty")
    if rank >= 1:
        io.write(io.open("/f1"), 0, "x")
