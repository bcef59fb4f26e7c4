def setup(io):
    io.write(io.create("/a", stripe_count = 1), 0, "o" * 8192)

def run(io, rank):
    io.truncate(io.open("/a"), 0)

def check(io):
    if not io.holds("/a", 0, "o") and io.holds("/a", 4096, "o"):
        fail("the second sector has outlived the first")
