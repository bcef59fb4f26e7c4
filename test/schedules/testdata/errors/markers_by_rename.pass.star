def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
ranks = 3
def setup(io):
    io.mkdir("/d")
    touch(io, "/f")
def run(io, rank):
    if rank:
        put(io, "/d/%d" % rank, "x")
        return
    for _ in range(3):
        names = io.list_dir("/d")
        n = len([x for x in names if x.isdigit()])
        if n == 2:
            break
    n >= 1 or raise_timeout("no quorum")
