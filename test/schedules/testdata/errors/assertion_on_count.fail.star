ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/index")
        touch(io, "/data")
        touch(io, "/done")
        return
    for _ in range(3):
        n = len(io.list_dir("/"))
        if n == 3:
            break
    n in (1, 3) or fail("bad count")
