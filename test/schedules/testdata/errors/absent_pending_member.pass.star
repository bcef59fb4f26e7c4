def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    pending = list(range(1, 3 + 1))
    for _ in range(3):
        pending = [r for r in pending if not io.exists("/d/%d" % r)]
        if not pending:
            break
    io.exists("/d/1") or raise_timeout("timeout")
    io.read_file("/d/1")
