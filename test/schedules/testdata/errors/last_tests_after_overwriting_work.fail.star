ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/input")
        touch(io, "/stop")
        return
    f = io.create("/out")
    for _ in range(3):
        if io.exists("/stop"):
            break
        io.write(f, 0, "x")
    io.exists("/input") or fail("no input")
