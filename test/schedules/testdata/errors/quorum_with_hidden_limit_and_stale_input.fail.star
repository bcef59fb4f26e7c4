ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/in")
        touch(io, "/a")
        return
    has = io.exists("/in")
    delays = [1, 2, 4]
    while delays:
        names = io.list_dir("/")
        if len(names) == 2:
            break
        delays.pop()
    len(names) == 2 or has or fail("no input")
