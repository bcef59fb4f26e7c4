ranks = 3
def touch(io, path):
    io.close(io.create(path))
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        touch(io, "/input")
        touch(io, "/stop")
        return
    if rank == 2:
        io.exists("/input") and touch(io, "/valid")
        touch(io, "/status")
        return
    wait(io, "/status") or fail("timeout")
    v = io.exists("/valid")
    wait(io, "/stop")
    io.exists("/stop") or v or fail("no input")
