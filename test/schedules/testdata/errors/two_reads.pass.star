ranks = 2
def run(io, rank):
    if rank == 0:
        def wait():
            for _ in range(3):
                if io.exists("/a") and io.exists("/b"):
                    return True
        wait() or fail("timeout")
    if rank >= 1:
        io.create("/a")
        io.create("/b")
