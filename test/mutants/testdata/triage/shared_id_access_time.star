def setup(io):
    io.write(io.create("/db"), 0, io.pattern("old", 16384))
def run(io, rank):
    file = io.open("/db")
    io.write(file, 0, "access time")
    io.mark("done")
def check(io):
    if io.reached("done"):
        io.expect("/db", 0, "access time")
