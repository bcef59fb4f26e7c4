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
        create_file(io, "/stop")
        return
    for s in range(20):
        if io.exists("/stop"):
            break
        publish_file(io, "/out%d" % s, "s")
    io.unlink("/stop")
