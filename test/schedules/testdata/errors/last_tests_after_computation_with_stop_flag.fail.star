ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/input")
        touch(io, "/stop")
        return
    total = 0
    for s in range(3):
        if io.exists("/stop"):
            break
        total += s + 1
    print(total)
    io.exists("/input") or fail("no input")
