def touch(io, path):
    io.close(io.create(path))
ranks = 3
def setup(io):
    io.mkdir("/d")
def run(io, rank):
    if rank:
        return touch(io, "/d/%d" % rank)
    collect(io, 3) or raise_timeout("timeout")
def collect(io, n):
    names = io.list_dir("/d")
    if len(names) == 3 or n == 0:
        return names
    return collect(io, n - 1)
