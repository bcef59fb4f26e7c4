ranks = 2
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        if not poll(io, "/a", 5):
            io.unlink("/typo")
    else:
        io.create("/a")
        io.create("/b")
