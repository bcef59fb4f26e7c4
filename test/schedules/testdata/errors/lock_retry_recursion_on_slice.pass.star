ranks = 2
def acquire(io, delays = [1, 2, 4]):
    if io.attempt(io.mkdir, "/lock") == None:
        return
    delays or raise_timeout("timeout")
    acquire(io, delays[1:])
def run(io, rank):
    acquire(io)
    io.rmdir("/lock")
