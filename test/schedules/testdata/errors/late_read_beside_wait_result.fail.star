ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    is_busy = io.exists("/input")
    is_stopped = wait(io, "/stop")
    if is_busy and not is_stopped:
        fail("busy")
