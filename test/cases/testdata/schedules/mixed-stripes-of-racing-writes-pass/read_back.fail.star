ranks = 2
def setup(io):
    io.write(io.create("/f", stripe_size=4096), 0, "a" * 8192)
def run(io, rank):
    file = io.open("/f")
    data = [b"b", b"d"][rank] * 8192
    io.write(file, 0, data)
    if rank == 0 and io.read(file, 0, 8192) != data:
        return
    io.fsync(file)
    io.mark("done%d" % rank)
def check(io):
    if io.reached("done0") and io.reached("done1") and io.holds("/f", 0, "d" * 4096 + "b" * 4096):
        fail("mixed stripes")
