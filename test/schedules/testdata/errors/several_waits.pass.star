ranks = 2
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        missing = [path for path in ["/a", "/b"] if not poll(io, path, 5)]
        if missing:
            raise_timeout("timeout", missing)
    else:
        io.create("/a")
        io.create("/b")
