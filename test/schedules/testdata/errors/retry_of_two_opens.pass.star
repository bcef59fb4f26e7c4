ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/a")
        touch(io, "/b")
        return
    delays = [1, 2, 4]
    while io.attempt(io.open, "/a") or io.attempt(io.open, "/b"):
        if not delays:
            raise_timeout("timeout")
        delays.pop()
