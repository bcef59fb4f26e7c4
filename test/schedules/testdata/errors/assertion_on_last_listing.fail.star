ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/index")
        touch(io, "/data")
        return touch(io, "/stop")
    for _ in range(3):
        names = io.list_dir("/")
        if "stop" in names:
            return
    "index" in names and "data" not in names and fail("ahead")
