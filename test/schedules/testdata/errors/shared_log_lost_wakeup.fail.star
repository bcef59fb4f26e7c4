ranks = 3
def setup(io):
    io.create("/log")
def run(io, rank):
    if rank == 0:
        io.create("/go")
        io.create("/x")
        io.unlink("/go")
    if rank >= 1:
        log = io.open("/log")
        for _ in range(2):
            if io.exists("/go"):
                return
            io.write(log, io.size("/log"), "w")
        fail("timeout")
