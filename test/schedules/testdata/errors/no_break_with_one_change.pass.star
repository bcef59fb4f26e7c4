ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/ready")
    is_done = False
    for _ in range(5):
        if not is_done and io.exists("/ready"):
            touch(io, "/a")
            touch(io, "/b")
            is_done = True
    is_done or raise_timeout("timeout")
