ranks = 2
def touch(io, path):
    io.close(io.create(path))
def put(io, path, data):
    file = io.create(path + ".tmp")
    io.write(file, 0, data)
    io.close(file)
    io.rename(path + ".tmp", path)
def wait(io, path):
    for _ in range(3):
        if io.exists(path):
            return True
    return False
def run(io, rank):
    if rank:
        put(io, "/in", "x")
        return touch(io, "/a")
    is_ready = wait(io, "/a")
    names = io.list_dir("/")
    is_ready or "in" in names or fail("no input")
    touch(io, "/o")
    io.exists("/a") or fail("timeout")
