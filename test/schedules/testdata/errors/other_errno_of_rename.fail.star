ranks = 2
def setup(io):
    io.mkdir("/new")
def run(io, rank):
    if rank == 0:
        if not io.attempt(io.mkdir, "/out/cur"):
            io.attempt(io.rmdir, "/out/cur")
        return
    def claim(depth):
        error = io.attempt(io.mkdir, "/out/cur")
        if error and "no such" in error:
            io.mkdir("/out")
            return claim(depth + 1)
        if error:
            fail(error)
    claim(0)
    io.attempt(io.rmdir, "/out/cur")
