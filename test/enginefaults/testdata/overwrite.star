# 511 of 512 states fail, so a fault that miscounts a few of them leaves the finding and its witness intact.
SIZE = 9 * 4096

def setup(io):
    io.write(io.create("/a", stripe_count=1), 0, io.pattern("old", SIZE))

def run(io, rank):
    io.write(io.open("/a"), 0, io.pattern("new", SIZE))
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/a", 0, io.pattern("new", SIZE))
