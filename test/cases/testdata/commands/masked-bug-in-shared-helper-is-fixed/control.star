def save(io, path, is_synced = True):
    file = io.open(path)
    io.write(file, 0, "result")
    if is_synced:
        io.fsync(file)

def setup(io):
    io.close(io.create("/preview"))
    io.close(io.create("/state"))

def run(io, rank):
    io.mark("preview announced")
    save(io, "/state", False)
    io.mark("state saved")
    #X
    io.fsync(io.open("/state"))
    file = io.open("/preview")
    io.write(file, 0, "result")
    io.fsync(file)

def check(io):
    if io.reached("preview announced") and not io.holds("/preview", 0, "result"):
        fail("no preview")
    if io.reached("state saved") and not io.holds("/state", 0, "result"):
        fail("state lost")
