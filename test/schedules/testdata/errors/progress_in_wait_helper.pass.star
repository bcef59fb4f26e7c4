ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
        if attempt == 1:
            print("slow", io.exists("/input"))
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/input"), io.create("/stop")]
    if not wait(io, "/stop"):
        raise_timeout("timeout")
