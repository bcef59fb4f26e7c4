ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def run(io, rank):
    if rank == 0:
        put(io, "/input", "x")
        touch(io, "/pause")
        io.unlink("/pause")
        return
    for item in [1, 2, 3]:
        if io.exists("/pause"):
            print("paused")
    io.read_file("/input")
