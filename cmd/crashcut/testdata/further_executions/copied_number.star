# Rank 1 copies a counter, and the check rejects one late value.
ranks = 2

def setup(io):
    io.write(io.create("/progress"), 0, "1000")

def run(io, rank):
    if rank == 0:
        file = io.open("/progress")
        for step in range(1001, 1121):
            io.write(file, 0, str(step))
            io.fsync(file)
    else:
        progress = io.read_file("/progress")
        io.write(io.create("/copy"), 0, progress)

def check(io):
    if io.holds("/copy", 0, "1110"):
        fail("step 110 is copied")
