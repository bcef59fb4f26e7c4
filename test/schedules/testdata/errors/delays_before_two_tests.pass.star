ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/data")
        touch(io, "/done")
        return
    delays = [1, 2, 4]
    while not io.exists("/done") and delays:
        delays.pop()
    for p in ("/data", "/done"):
        io.exists(p) or raise_timeout("no " + p)
