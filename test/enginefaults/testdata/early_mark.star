# The states without the first write cannot reach the mark, and pass.
def setup(io):
    io.write(io.create("/a"), 0, "0")

def run(io, rank):
    file = io.open("/a")
    io.write(file, 0, "1")
    io.fsync(file)
    io.write(file, 0, "2")
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/a", 0, "2")
