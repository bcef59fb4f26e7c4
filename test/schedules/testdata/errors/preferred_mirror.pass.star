def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def touch(io, path):
    io.close(io.create(path))
ranks = 3
def run(io, rank):
    if rank < 2:
        return touch(io, "/ready%d" % rank)
    if wait(io, "/ready0") and wait(io, "/ready1"):
        return
    io.exists("/ready0") or io.exists("/ready1") or raise_timeout("timeout")
