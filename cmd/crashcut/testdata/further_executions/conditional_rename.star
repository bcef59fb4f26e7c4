ranks = 2

def setup(io):
    io.mkdir("/staging")
    io.mkdir("/output")
    io.write(io.create("/staging/result"), 0, "result")

def run(io, rank):
    if rank == 0:
        io.close(io.create("/staging/approved.tmp"))
        io.rename("/staging/approved.tmp", "/staging/approved")
    elif io.exists("/staging/approved"):
        io.rename("/staging/result", "/output/result")  # The bug: no fsync_dir follows.
        io.mark("published")

def check(io):
    if io.reached("published"):
        io.expect("/output/result", 0, "result")
