ranks = 2
def touch(io, path):
    io.close(io.create(path))
def setup(io):
    touch(io, "/log")
def wait_size(io, size):
    for _ in range(5):
        if io.size("/log") >= size:
            return True
    return False
def run(io, rank):
    if rank == 0:
        f = io.open("/log")
        io.write(f, 0, "a")
        io.write(f, 1, "b")
        return
    for size in [1, 2]:
        if not wait_size(io, size):
            if size == 1:
                raise_timeout("timeout")
            print("no trailer")
