# Insertions: 2. The writers return before the statement of rank 0, so a single barrier would not be matched.
ranks = 2

def setup(io):
    io.close(io.create("/data"))

def run(io, rank):
    if rank > 0:
        file = io.open("/data")
        io.write(file, 0, "new")
        io.fsync(file)
        return
    io.mark("saved")

def check(io):
    if io.reached("saved"):
        io.expect("/data", 0, "new")
