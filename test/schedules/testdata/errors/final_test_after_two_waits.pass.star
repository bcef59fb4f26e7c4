ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/b"), io.create("/a")]
    wait(io, "/a")
    wait(io, "/b")
    for path in ["/a", "/b"]:
        if not io.exists(path):
            raise_timeout("timeout", path)
