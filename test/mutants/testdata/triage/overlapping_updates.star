def setup(io):
    io.mkdir("/run")
    for path in ["/run/a", "/run/b"]:
        io.write(io.create(path), 0, "data")

def run(io, rank):
    first = io.create("/run/a")
    second = io.create("/run/b")
    io.write(first, 0, "data")
    io.write(second, 0, "data")

def check(io):
    for path in ["/run/a", "/run/b"]:
        if io.size(path) == 0:
            fail("a file is empty")
