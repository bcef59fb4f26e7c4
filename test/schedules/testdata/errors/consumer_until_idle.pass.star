ranks = 2
def touch(io, path):
    io.close(io.create(path))
def setup(io):
    io.mkdir("/q")
def run(io, rank):
    if rank == 0:
        for i in range(2):
            touch(io, "/q/%d" % i)
        return
    done = 0
    idle = 0
    while idle < 3:
        names = io.list_dir("/q")
        if len(names) > done:
            done = len(names)
            idle = 0
        else:
            idle += 1
    done or raise_timeout("timeout: no item")
