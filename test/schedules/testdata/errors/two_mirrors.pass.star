def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def touch(io, path):
    io.close(io.create(path))
ranks = 3
def run(io, rank):
    if rank < 2:
        return touch(io, "/ready%d" % rank)
    a = wait(io, "/ready0")
    b = wait(io, "/ready1")
    a or b or raise_timeout("timeout")
