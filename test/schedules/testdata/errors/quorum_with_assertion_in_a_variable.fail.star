ranks = 3
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def setup(io):
    io.mkdir("/q")
def run(io, rank):
    if rank:
        return touch(io, "/q/%d" % rank)
    for _ in range(3):
        names = io.list_dir("/q")
        if len(names) == 2:
            break
    bad = not names or names[0] != "1"
    if bad:
        fail("bad", names)
