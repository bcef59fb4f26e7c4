ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        return touch(io, "/a")
    delays = [1, 2, 4]
    while io.attempt(io.open, "/a"):
        if not delays:
            raise_timeout("timeout")
        delays.pop(0)
