def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    n = 0
    while n < 3:
        names = io.list_dir("/d")
        if len(names) == 3:
            break
        n += 1
    names or raise_timeout("timeout")
