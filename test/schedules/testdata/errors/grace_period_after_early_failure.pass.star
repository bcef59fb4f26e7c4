ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/alive"), io.create("/ready")]
    is_alive = io.exists("/alive")
    if wait(io, "/ready"):
        return
    if not is_alive:
        raise_timeout("timeout without a sign of progress")
    wait(io, "/ready") or fail("timeout")
