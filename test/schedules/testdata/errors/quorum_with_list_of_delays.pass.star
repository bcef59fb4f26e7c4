def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    delays = [1, 2, 4]
    while delays:
        names = io.list_dir("/d")
        if len(names) == 2:
            break
        delays.pop()
    names or raise_timeout("timeout")
