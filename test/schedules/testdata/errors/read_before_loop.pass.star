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
def count(io):
    return len([x for x in io.list_dir("/d") if not x.endswith(".tmp")])
def run(io, rank):
    if rank:
        touch(io, "/d/%d" % rank)
        return
    tries = 0
    n = count(io)
    while n < ranks - 1 and tries < 3:
        n = count(io)
        tries += 1
    n >= 1 or raise_timeout("no quorum")
