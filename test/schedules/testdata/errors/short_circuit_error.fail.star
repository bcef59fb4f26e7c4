ranks = 2
def run(io, rank):
    if rank == 0:
        paths = ["/a", "/b"]
        if io.exists("/x") and not io.exists("/y"):
            for index in range(3):
                io.exists("/z")
            any([not io.exists(paths[index]) for index in range(3)])
    if rank >= 1:
        for index in range(70):
            io.create("/o%d" % index)
        io.create("/x")
        io.create("/y")
