ranks = 2
def touch(io, path):
    io.close(io.create(path))
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        touch(io, "/a")
        return
    budget = 2
    for s in range(2):
        while not wait(io, "/a", 2):
            budget -= 1
            if budget == 0:
                raise_timeout("timeout")
        touch(io, "/o%d" % s)
