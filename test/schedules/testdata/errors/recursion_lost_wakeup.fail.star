ranks = 2
def run(io, rank):
    if rank == 0:
        def wait(count):
            if not io.exists("/go"):
                count > 0 or fail("timeout")
                wait(count - 1)
        wait(10)
    if rank >= 1:
        io.create("/go")
        io.create("/x")
        io.unlink("/go")
