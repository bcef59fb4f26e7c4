def setup(io):
    io.create("/a")

def run(io, rank):
    io.write(io.open("/a"), 0, "abc")

def check(io):
    [0] * (io.size("/a") * 6000000)
