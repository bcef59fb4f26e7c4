ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    count = 0
    if rank == 0:
        while io.attempt(io.mkdir, "/lock"):
            pass
        touch(io, "/ready")
        io.rmdir("/lock")
        return
    while True:
        if not io.attempt(io.mkdir, "/lock"):
            ready = io.exists("/ready")
            io.rmdir("/lock")
            if ready:
                break
        count += 1
        if count > 2:
            raise_timeout("timeout")
