ranks = 2
def poll(io, path, limit):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 0:
        if not poll(io, "/hint", 5):
            io.read_file("/other")
    if rank >= 1:
        io.create("/other")
        io.unlink("/other")
        io.create("/hint")
