ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 1:
        touch(io, "/data")
        touch(io, "/done")
        return
    def retry(n):
        if n > 0 and not io.exists("/done"):
            retry(n - 1)
    retry(4)
    for p in ("/data", "/done"):
        io.exists(p) or raise_timeout("no " + p)
