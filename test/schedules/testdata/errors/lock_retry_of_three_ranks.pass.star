ranks = 3
def run(io, rank):
    delays = [1, 2]
    while not io.exists("/abort") and io.attempt(io.mkdir, "/lock"):
        if not delays:
            raise_timeout("timeout")
        delays.pop(0)
    io.rmdir("/lock")
