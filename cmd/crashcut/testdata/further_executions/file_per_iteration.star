ranks = 2
step_count = 3

def setup(io):
    for step in range(step_count):
        io.write(io.create("/header.%d" % step), 0, "old")
        io.write(io.create("/backup.%d" % step), 0, "old")

def run(io, rank):
    for index in range(24 * rank):
        io.write(io.create("/scratch"), 0, "x")
    for step in range(step_count):
        io.write(io.create("/header.%d" % step), 0, "new")  # The bug: rank 0 can truncate it while rank 1 rewrites the backup.
        if rank == 1:
            io.write(io.create("/backup.%d" % step), 0, "new")

def check(io):
    if io.size("/header.1") == 0 and io.size("/backup.1") == 0:
        fail("the header and its backup are both empty")
