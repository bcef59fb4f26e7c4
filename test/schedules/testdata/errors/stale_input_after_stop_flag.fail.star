ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/stop"), io.create("/input")]
    has_input = io.exists("/input")
    if not wait(io, "/stop") and not has_input:
        fail("no input")
