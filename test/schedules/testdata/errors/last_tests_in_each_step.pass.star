ranks = 2
def touch(io, path):
    io.close(io.create(path))
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        [[touch(io, "/data%d" % s), touch(io, "/done%d" % s)] for s in range(2)]
        return
    for s in range(2):
        wait(io, "/done%d" % s)
        for p in ("/data%d" % s, "/done%d" % s):
            io.exists(p) or raise_timeout("no " + p)
        touch(io, "/out%d" % s)
