ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    if wait(io, "/stop"):
        return
    io.open("/input")
