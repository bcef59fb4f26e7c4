ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/input")
        return
    for _ in range(3):
        if "abort" in io.list_dir("/"):
            break
    io.exists("/input") or fail("no input")
