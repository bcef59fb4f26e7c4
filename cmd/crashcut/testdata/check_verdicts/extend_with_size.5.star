def setup(io):
    io.create("/data")

def run(io, rank):
    io.write(io.open("/data"), 0, "x")

def check(io):
    sizes = []
    sizes.extend(io.size("/data"))
