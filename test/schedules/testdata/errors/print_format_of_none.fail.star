ranks = 2
def run(io, rank):
    if rank == 0:
        error = io.attempt(io.mkdir, "/lock")
        if error not in (None, "file exists"):
            fail(error)
        print("result: " + error)
    else:
        io.attempt(io.mkdir, "/lock")
