# Success is reported after a rename that only the fsync of an unrelated file follows.
def setup(io):
    io.mkdir("/run")
    io.close(io.create("/run/result.tmp"))

def run(io, rank):
    io.rename("/run/result.tmp", "/run/result")
    log = io.create("/log")
    io.write(log, 0, "saved")
    io.fsync(log)
    io.mark("saved")

def check(io):
    if io.reached("saved") and not io.exists("/run/result"):
        fail("/run/result is missing after it was saved")
