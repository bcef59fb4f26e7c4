ranks = 2
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        touch(io, "/ready")
    else:
        has_input = io.exists("/input")
        for stage in range(2):
            ok = wait(io, "/ready")
            if stage == 0:
                ok or has_input or fail("no input")
        ok or fail("timeout")
