# Insertions: 1. The ranks wait for each other through a file, so no barrier is needed.
ranks = 2

def setup(io):
    io.close(io.create("/data"))

def run(io, rank):
    if rank == 1:
        file = io.open("/data")
        io.write(file, 0, "new")
        io.close(io.create("/ready"))
        io.close(file)
    else:
        while not io.exists("/ready"):
            pass
        io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/data", 0, "new")
