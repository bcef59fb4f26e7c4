ranks = 2
def acquire(io, delays):
    if io.attempt(io.mkdir, "/lock") == None:
        return True
    return delays and acquire(io, delays[1:])
def run(io, rank):
    if rank == 0:
        if acquire(io, [1, 2]):
            io.create("/input")
            io.rmdir("/lock")
        return
    inputs = [io.exists("/input")]
    acquire(io, [1, 2]) or inputs[0] or fail("no input")
