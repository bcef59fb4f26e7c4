ranks = 2
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        v = io.exists("/input")
        if poll(io, "/stop", 3):
            return
        v or fail("no input")
    if rank >= 1:
        io.create("/input")
        io.create("/stop")
