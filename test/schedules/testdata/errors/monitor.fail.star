ranks = 2
def setup(io):
    io.create("/f")
def run(io, rank):
    if rank == 0:
        previous = 0
        for _ in range(3):
            size = io.size("/f")
            if size < previous:
                fail("shrunk")
            previous = size
    if rank >= 1:
        f = io.open("/f")
        io.write(f, 0, "x")
        io.truncate(f, 0)
        io.write(f, 0, "y")
