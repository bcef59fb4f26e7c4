ranks = 2
def setup(io):
    io.write(io.create("/f"), 0, "a" * (11 * 65536))
def run(io, rank):
    file = io.open("/f")
    if rank == 1:
        io.write(file, 0, "d" * (11 * 65536))
    elif io.read(file, 5 * 65536, 4096) == b"d" * 4096:
        io.fsync(file)
        io.mark("synced")
def check(io):
    if io.reached("synced") and not io.holds("/f", 10 * 65536, "d" * 4096):
        fail("the last stripe is old")
