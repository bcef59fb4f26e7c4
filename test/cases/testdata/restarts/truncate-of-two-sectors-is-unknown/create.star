def setup(io):
    io.write(io.create("/a", stripe_count = 1), 0, "o" * 8192)

def run(io, rank):
    io.create("/b")

def restart(io):
    if io.holds("/a", 0, "o"):
        io.create("/a")

def check(io):
    if io.holds("/a", 4096, "o"):
        fail("the second sector has outlived the first")
