def setup(io):
    io.write(io.create("/a", stripe_count = 2, stripe_size = 4096), 0, "o" * 8192)
    io.write(io.create("/b", stripe_count = 2, stripe_size = 4096), 0, "o" * 8192)
def run(io, rank):
    io.write(io.open("/a"), 0, "n" * 8192); io.write(io.open("/b"), 0, "n")
def check(io):
    if io.holds("/a", 4096, "o") and io.holds("/b", 0, "n"): fail("order")
