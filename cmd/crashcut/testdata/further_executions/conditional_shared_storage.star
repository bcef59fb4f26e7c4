ranks = 2

def setup(io):
    io.write(io.create("/data"), 0, "0" * 70000)
    io.write(io.create("/commit"), 0, "0")

def run(io, rank):
    if rank == 0:
        io.close(io.create("/request.tmp"))
        io.rename("/request.tmp", "/request")
    elif io.exists("/request"):
        io.write(io.open("/data"), 65536, "1")  # The bug: no fsync follows.
        io.write(io.open("/commit"), 0, "1")

def check(io):
    if io.holds("/commit", 0, "1"):
        io.expect("/data", 65536, "1")
