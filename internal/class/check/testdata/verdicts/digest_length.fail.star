# Expected: 1 of 256 states fails.
NEW = "n" * 4096 + "o" * 4096 * 7
def setup(io):
    f = io.create("/f", stripe_count=1)
    io.write(f, 0, "o" * 4096 * 8)
    io.close(f)
def run(io, rank):
    f = io.open("/f")
    io.write(f, 0, "n" * 4096 * 8)
    io.close(f)
def check(io):
    bad = io.sha256("n" * 4096 + "o" * 4096 + "n" * 4096 * 2 + "o" * 4096 + "n" * 4096 + "o" * 8192)
    if len(bad.removeprefix(io.sha256(io.read_file("/f")))) == 0:
        fail("bad")
