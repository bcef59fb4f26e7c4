FILES = [("/log", 4096), ("/data", 8192)]

def setup(io):
    for path in ["/p", "/q", "/r", "/s"]:
        io.mkdir(path)
    for path, _ in FILES:
        io.write(io.create(path, stripe_count = 1), 0, "o" * 8192)

def run(io, rank):
    io.create("/x")

def is_reordered(io, path):
    return io.holds(path, 0, "o") and io.holds(path, 4096, "n")

def restart(io):
    if is_reordered(io, "/data") and io.exists("/r/f") and not io.exists("/p/f"):
        fail("a sector has persisted before an earlier one")
    io.create("/p/f")
    io.create("/r/f")
    for path, block_size in FILES:
        for offset in range(0, 8192, block_size):
            io.write(io.open(path), offset, "n" * block_size)
