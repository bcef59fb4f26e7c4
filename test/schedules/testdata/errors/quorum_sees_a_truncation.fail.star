ranks = 2
def touch(io, path):
    io.close(io.create(path))
def setup(io):
    touch(io, "/f")
def run(io, rank):
    if rank:
        io.write(io.open("/f"), 0, "ab")
        io.write(io.create("/f"), 0, "abcd")
        return
    for _ in range(3):
        size = io.size("/f")
        if size == 4:
            break
    size or fail("empty")
