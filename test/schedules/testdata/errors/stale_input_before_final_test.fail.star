def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def touch(io, path):
    io.close(io.create(path))
ranks = 3
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        touch(io, "/ready")
    elif rank == 1:
        has_input = io.exists("/input")
        wait(io, "/ready") or has_input or fail("no input")
        io.exists("/ready") or fail("timeout")
