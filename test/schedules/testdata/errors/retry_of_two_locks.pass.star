ranks = 2
def run(io, rank):
    delays = [1, 2, 4]
    while True:
        if not io.attempt(io.mkdir, "/a"):
            if not io.attempt(io.mkdir, "/b"):
                break
            io.rmdir("/a")
        if not delays:
            raise_timeout("timeout")
        delays.pop()
    io.rmdir("/a")
    io.rmdir("/b")
