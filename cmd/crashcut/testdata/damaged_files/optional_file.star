def run(io, rank):
    io.mark("saved")
    for name in ["log", "nc", "x"]:
        io.close(io.create("/step-1." + name))
    io.fsync_dir("/")

def check(io):
    io.exists("/step-1.log")
    if io.reached("saved") and not io.exists("/step-1.nc"):
        fail("no output")
