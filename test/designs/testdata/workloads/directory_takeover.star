ranks = 2

def setup(io):
    io.mkdir("/staging")
    io.mkdir("/output")
    io.mkdir("/staging/result")
    io.create("/staging/result/first", stripe_count=1)

def run(io, rank):
    if rank == 0:
        io.rename("/staging/result", "/output/result")
    io.attempt(io.barrier)
    if rank == 1 and not io.exists("/output/result"):
        io.mkdir("/output/result")
        io.fsync_dir("/output")
        io.mark("done")
        io.list_dir("/staging")

def check(io):
    if io.reached("done") and io.list_dir("/output/result"):
        fail("the rename of the killed rank has replaced /output/result")
