ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    has_input = io.exists("/input")
    if wait(io, "/stop"):
        return
    raise_timeout("slow" if has_input else "not started")
