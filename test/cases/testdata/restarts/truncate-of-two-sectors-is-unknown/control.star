def setup(io):
    io.write(io.create("/a", stripe_count = 1), 0, "o" * 4096)

def run(io, rank):
    io.create("/b")

def restart(io):
    if io.holds("/a", 0, "o"):
        io.truncate(io.open("/a"), 0)

def check(io):
    if io.holds("/a", 2048, "o"):
        fail("the second sector has outlived the first")
