ranks = 2
def setup(io):
    io.write(io.create("/f"), 0, "a" * 131072)
def run(io, rank):
    file = io.open("/f")
    if rank == 0:
        io.write(file, 0, "b" * 131072)
    else:
        io.write(file, 0, "c" * 131072)
        io.write(file, 0, "d" * 65536)
    io.fsync(file)
    io.mark("done%d" % rank)
def check(io):
    if io.reached("done0") and io.reached("done1") and io.holds("/f", 0, "b" * 65536 + "c" * 65536):
        fail("mixed stripes")
