ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/in")
        touch(io, "/a")
        return
    delays = [1, 2]
    while delays:
        names = io.list_dir("/")
        if "a" in names:
            return
        delays.pop()
    "in" in names or fail("no input")
