def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    history = []
    log = io.create("/log")
    for i in range(3):
        names = io.list_dir("/d")
        if len(names) == 3:
            break
        history.append(len(names))
    names or raise_timeout("timeout %s" % history)
