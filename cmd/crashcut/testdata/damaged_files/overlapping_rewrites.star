def setup(io):
    for path in ["/a", "/b"]:
        io.write(io.create(path), 0, "data")

def run(io, rank):
    first = io.create("/a")
    second = io.create("/b")
    io.write(first, 0, "data")
    io.write(second, 0, "data")

def check(io):
    if min([io.size(path) for path in ["/a", "/b"]]) == 0:
        fail("a file is empty")
