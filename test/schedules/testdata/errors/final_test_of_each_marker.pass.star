ranks = 2
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        return [io.create("/a"), io.create("/b")]
    for _ in range(3):
        if io.exists("/a") and io.exists("/b"):
            break
    io.exists("/a") or raise_timeout("no a")
    io.exists("/b") or raise_timeout("no b")
