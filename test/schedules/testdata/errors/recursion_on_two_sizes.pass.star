ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def setup(io):
    touch(io, "/log")
def wait(io, size, limit):
    if size > 2 or limit == 0:
        return
    if io.size("/log") >= size:
        return wait(io, size + 1, limit)
    wait(io, size, limit - 1)
def run(io, rank):
    if rank == 0:
        put(io, "/input", "x")
        io.write(io.open("/log"), 0, "ab")
        return
    wait(io, 1, 3)
    io.exists("/input") or raise_timeout("timeout")
    io.read_file("/input")
