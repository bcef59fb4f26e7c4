ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/in")
        touch(io, "/a")
        return
    names = io.list_dir("/")
    first = names
    for _ in range(3):
        names = io.list_dir("/")
        if len(names) == 2:
            break
    len(names) == 2 or first or fail("no input")
