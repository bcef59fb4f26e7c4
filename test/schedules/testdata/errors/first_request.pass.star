ranks = 2
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        return put(io, "/req", "x")
    count = 0
    while wait(io, "/req"):
        io.unlink("/req")
        count += 1
    count or raise_timeout("timeout: no request")
