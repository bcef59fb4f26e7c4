def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    for i in range(3):
        names = io.list_dir("/d")
        if len(names) == 2:
            break
    names or raise_timeout("timeout %s" % io.list_dir("/d"))
