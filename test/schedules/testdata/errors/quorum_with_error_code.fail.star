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
        names = io.list_dir("/")
        if "done" in names:
            break
    code = 1 if not names else 2 if "data" not in names else 0
    if code:
        fail("error %d" % code)
