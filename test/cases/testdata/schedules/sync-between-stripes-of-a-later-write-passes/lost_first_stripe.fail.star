ranks = 2
def setup(io):
    io.write(io.create("/f", stripe_count=3, stripe_size=4096), 0, "a" * 12288)
def run(io, rank):
    file = io.open("/f")
    if rank == 0:
        io.write(file, 4096, "b" * 4096)
        io.fsync(file)
        if io.read(file, 0, 1) == b"e":
            io.mark("done0")
    elif io.read(file, 4096, 1) == b"a":
        io.write(file, 0, "e" * 12288)
        if io.read(file, 4096, 1) == b"b":
            io.mark("done1")
def check(io):
    if io.reached("done0") and io.reached("done1") and io.holds("/f", 0, "a" * 4096 + "b" * 4096 + "e" * 4096):
        fail("the first stripe is old")
