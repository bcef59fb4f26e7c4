ranks = 2
def run(io, rank):
    if rank == 0:
        io.mkdir("/a"); io.create("/a/b"); return
    error = io.attempt(io.open, "/a/b")
    n = 0
    while error and n < 10:
        n += 1
        error = io.attempt(io.open, "/a/b")
    if error: raise_timeout("timeout: " + error)
