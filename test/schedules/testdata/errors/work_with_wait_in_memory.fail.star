ranks = 2
def put(io, path, data):
    io.write(io.create(path + ".tmp"), 0, data)
    io.rename(path + ".tmp", path)
def wait(io, path, limit = 3):
    for _ in range(limit):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank == 1:
        put(io, "/grid", "x")
        return
    fields = []
    for s in range(3):
        if wait(io, "/grid", 2):
            fields.append(s)
    fields or fail("no output")
