ranks = 2
def run(io, rank):
    if rank == 0:
        path = "/" + "x" * 300 if io.exists("/index") and not io.exists("/data") else "/directory"
        if not io.exists(path):
            io.attempt(io.mkdir, path)
    else:
        io.create("/index")
        io.create("/data")
