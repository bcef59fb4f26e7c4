def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
ranks = 3
def run(io, rank):
    if rank < 2:
        return put(io, "/p%d" % rank, "x")
    n = 0
    for _ in range(4):
        if io.exists("/p%d" % n):
            put(io, "/c%d" % n, io.read_file("/p%d" % n))
            n += 1
            if n == 2:
                break
    n == 2 or raise_timeout("timeout")
