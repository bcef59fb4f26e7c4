# Insertions: 3. Each branch needs its own call of the one barrier.
ranks = 3

def setup(io):
    io.close(io.create("/data"))

def run(io, rank):
    if rank == 0:
        io.mark("saved")
    elif rank == 1:
        file = io.open("/data")
        io.write(file, 0, "new")
        io.fsync(file)
        return
    else:
        pass

def check(io):
    if io.reached("saved"):
        io.expect("/data", 0, "new")
