def save(io, path, is_synced = True):
    file = io.open(path)
    io.write(file, 0, "result")
    if is_synced:
        io.fsync(file)

def setup(io):
    io.close(io.create("/fort.10"))
    io.close(io.create("/fort.20"))

def run(io, rank):
    io.mark("preview announced")
    save(io, "/fort.20", False)
    io.mark("state saved")
    #X
    io.fsync(io.open("/fort.20"))
    file = io.open("/fort.10")
    io.write(file, 0, "result")
    io.fsync(file)

def check(io):
    if io.reached("preview announced") and not io.holds("/fort.10", 0, "result"):
        fail("no preview")
    if io.reached("state saved") and not io.holds("/fort.20", 0, "result"):
        fail("state lost")
