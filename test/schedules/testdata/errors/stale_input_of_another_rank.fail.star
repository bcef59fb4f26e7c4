ranks = 3
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    if rank == 1:
        return [io.exists("/input") and io.create("/valid"), io.create("/status")]
    wait(io, "/status") or fail("timeout")
    wait(io, "/stop") or io.exists("/valid") or fail("rank 1 had no input")
