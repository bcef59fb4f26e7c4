ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank:
        return io.mkdir("/out")
    saved = False
    for step in range(4):
        if io.exists("/out") and not io.exists("/out/h"):
            touch(io, "/out/h")
            saved = True
    saved or fail("no output")
