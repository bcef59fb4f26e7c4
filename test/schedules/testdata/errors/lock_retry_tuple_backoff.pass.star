ranks = 2
def run(io, rank):
    delay, waited = 1, 0
    while io.attempt(io.mkdir, "/lock"):
        if waited > 8:
            raise_timeout("timeout")
        delay, waited = min(delay * 2, 4), waited + delay
    io.rmdir("/lock")
