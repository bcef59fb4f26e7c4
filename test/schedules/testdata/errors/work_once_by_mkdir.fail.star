ranks = 2
def run(io, rank):
    if rank == 1:
        io.mkdir("/out")
        return
    saved = False
    for s in range(4):
        if io.attempt(io.mkdir, "/out/h") == None:
            saved = True
    saved or fail("no output")
