ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank:
        return touch(io, "/input")
    for _ in range(3):
        names = io.list_dir("/")
        if "abort" in names:
            return
    "input" in names or fail("no input")
