def touch(io, path):
    io.close(io.create(path))
ranks = 3
def run(io, rank):
    if rank < 2:
        return touch(io, "/ready%d" % rank)
    for _ in range(100):
        found = [r for r in range(2) if io.exists("/ready%d" % r)]
        if len(found) == 2:
            break
    found or raise_timeout("timeout: no producer")
