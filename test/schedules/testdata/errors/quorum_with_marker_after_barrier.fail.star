ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank:
        touch(io, "/data")
        io.barrier()
        return touch(io, "/done")
    for _ in range(3):
        names = io.list_dir("/")
        if "done" in names:
            break
    "data" in names or fail("no data")
    io.barrier()
