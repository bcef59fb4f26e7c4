ranks = 2
def acquire(io):
    delays = [1, 2, 4]
    while io.attempt(io.mkdir, "/lock"):
        if not delays:
            raise_timeout("timeout")
        delays.pop()
def run(io, rank):
    acquire(io)
    io.rmdir("/lock")
