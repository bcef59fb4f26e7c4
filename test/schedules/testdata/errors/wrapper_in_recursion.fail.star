ranks = 2
def run(io, rank):
    if rank == 0:
        def has():
            return io.exists("/input")
        def require():
            has() or fail("missing")
        def walk(depth):
            if depth:
                return walk(depth - 1)
            has()
            require()
        walk(2)
    if rank >= 1:
        io.create("/input")
