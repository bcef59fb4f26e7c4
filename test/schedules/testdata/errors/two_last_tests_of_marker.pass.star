ranks = 2
def run(io, rank):
    if rank:
        io.close(io.create("/data"))
        return io.close(io.create("/done"))
    for _ in range(1000):
        if io.exists("/done"):
            break
    for path in ("/data", "/done"):
        io.exists(path) or raise_timeout("timeout: no " + path)
