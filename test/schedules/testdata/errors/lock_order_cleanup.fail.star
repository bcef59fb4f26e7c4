ranks = 2
def run(io, rank):
    if rank >= 0:
        first, second = ["/a", "/b"] if rank == 0 else ["/b", "/a"]
        def acquire(path):
            for _ in range(20):
                if io.attempt(io.mkdir, path) == None:
                    return True
        if not acquire(first):
            fail("timeout")
        if not acquire(second):
            io.rmdir(first)
            fail("timeout")
        io.rmdir(second)
        io.rmdir(first)
