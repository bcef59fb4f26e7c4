ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/m")
        io.unlink("/m")
        touch(io, "/m")
        touch(io, "/done")
        return
    for _ in range(3):
        names = io.list_dir("/")
        if "done" in names:
            break
    "m" in names or fail("no marker")
