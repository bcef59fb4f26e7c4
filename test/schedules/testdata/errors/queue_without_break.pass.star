ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        for n in range(3):
            touch(io, "/i%d" % n)
        return
    n = 0
    for _ in range(6):
        if n < 3 and io.exists("/i%d" % n):
            io.unlink("/i%d" % n)
            n += 1
    n == 3 or raise_timeout("timeout")
