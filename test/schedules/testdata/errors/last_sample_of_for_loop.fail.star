ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        return touch(io, "/input")
    for _ in range(2):
        is_there = io.exists("/input")
    is_there or fail("no input")
