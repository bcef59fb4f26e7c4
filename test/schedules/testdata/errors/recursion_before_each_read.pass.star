ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def wait(io, n):
    if n and not io.exists("/ready"):
        wait(io, n - 1)
def run(io, rank):
    if rank == 0:
        put(io, "/input", "x")
        return touch(io, "/ready")
    for s in range(3):
        wait(io, 3)
        io.exists("/input") or raise_timeout("timeout")
        io.read_file("/input")
