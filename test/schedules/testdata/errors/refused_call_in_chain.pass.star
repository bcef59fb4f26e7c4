ranks = 3
def wait(io, path):
    for attempt in range(4):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank > 0:
        wait(io, "/ready%d" % (rank - 1))
        io.exists("/data%d" % (rank - 1)) or raise_timeout("timeout")
        io.open("/data%d" % (rank - 1))
    io.create("/data%d" % rank)
    io.create("/ready%d" % rank)
