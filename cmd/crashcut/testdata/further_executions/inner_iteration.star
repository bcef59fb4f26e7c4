# Rank 1 deletes the input if it reads step 150, which may not be durable yet.
ranks = 2

def setup(io):
    io.write(io.create("/progress"), 0, "1000")
    io.create("/input")

def run(io, rank):
    if rank == 0:
        file = io.open("/progress")
        for step in range(1001, 1201):
            io.write(file, 0, str(step))
            io.fsync(file)
    elif str(io.read_file("/progress")) == "1150":
        io.unlink("/input")

def check(io):
    if not io.exists("/input") and io.holds("/progress", 0, "1149"):
        fail("the input is deleted too early")
