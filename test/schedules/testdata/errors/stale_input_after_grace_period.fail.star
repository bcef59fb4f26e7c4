ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/ready")]
    has_input = io.exists("/input")
    if not wait(io, "/ready"):
        wait(io, "/ready") or fail("timeout")
        has_input or fail("no input")
