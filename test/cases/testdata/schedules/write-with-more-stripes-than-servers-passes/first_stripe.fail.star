ranks = 2
def setup(io):
    io.write(io.create("/f", stripe_count=2, stripe_size=4096), 0, "a" * 12288)
def run(io, rank):
    file = io.open("/f")
    if rank == 1:
        io.write(file, 0, "d" * 12288)
    elif io.read(file, 4096, 4096) == b"d" * 4096:
        io.fsync(file)
        io.mark("synced")
def check(io):
    if io.reached("synced") and not io.holds("/f", 0, "d" * 4096):
        fail("the last stripe is old")
