ranks = 2
def run(io, rank):
    if rank == 1:
        f = io.create("/f")
        io.write(f, 0, "a")
        io.write(f, 1, "b")
        return
    first = 0
    for _ in range(4):
        size = io.size("/f") if io.exists("/f") else 0
        first = first or size
        if first == 2:
            return
    fail("timeout")
