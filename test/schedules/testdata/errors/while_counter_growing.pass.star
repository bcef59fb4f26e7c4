ranks = 2
def setup(io):
    io.create("/f")
def run(io, rank):
    if rank == 0:
        count = 0
        while io.size("/f") < 4:
            count += 1
            if count > 2:
                fail("timeout after", count)
    if rank >= 1:
        f = io.open("/f")
        for index in range(4):
            io.write(f, index, "x")
