ranks = 3
def run(io, rank):
    if rank >= 0:
        def acquire(path):
            for _ in range(20):
                if io.attempt(io.mkdir, path) == None:
                    return True
        if not acquire("/a"):
            fail("timeout")
        if not acquire("/b"):
            io.rmdir("/a")
            fail("timeout")
        io.rmdir("/b")
        io.rmdir("/a")
