def touch(io, path):
    io.close(io.create(path))
ranks = 4
def run(io, rank):
    if rank < 3:
        return touch(io, "/ready%d" % rank)
    for _ in range(3):
        count = len([r for r in range(3) if io.exists("/ready%d" % r)])
        if count == 3:
            break
    count >= 2 or raise_timeout("only %d are ready" % count)
