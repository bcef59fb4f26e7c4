ranks = 2
def create_file(io, path):
    io.close(io.create(path))
def publish_file(io, path, data):
    f = io.create(path + ".tmp")
    io.write(f, 0, data)
    io.close(f)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank > 0:
        publish_file(io, "/forcing", "x")
        return
    f = io.create("/out")
    for s in range(3):
        io.write(f, s, "s")
        if io.exists("/forcing"):
            break
    io.read_file("/forcing")
