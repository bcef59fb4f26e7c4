def setup(io):
    io.write(io.create("/cfg"), 0, "c")

def run(io, rank):
    file = io.create("/log")
    io.write(file, 0, "data")
    io.fsync_dir("/")
    io.mark("x")

def restart(io):
    if io.exists("/log"):
        file = io.create("/my state.tmp")
        io.write(file, 0, io.read_file("/log"))
        io.fsync(file)
        io.rename("/my state.tmp", "/my state")

def check(io):
    if io.reached("x"):
        is_valid = io.holds("/my state", 0, "data")
        io.read_file("/cfg")
        if not is_valid:
            fail("bad")
