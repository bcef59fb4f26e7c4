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
        publish_file(io, "/data", "x")
        create_file(io, "/done")
        return
    x = 1.0
    for s in range(3):
        if io.exists("/done"):
            break
        x = x * 0.5 + 1
    publish_file(io, "/out", str(x))
    io.exists("/data") or fail("no input")
