# Advice: No tested sync helped
# After a barrier, rank 1 would copy other bytes of the same length.
ranks = 2

def setup(io):
    io.write(io.create("/version"), 0, "old")

def publish(io):
    io.write(io.create("/done"), 0, io.read(io.open("/version"), 0, 3))

def run(io, rank):
    if rank == 0:
        file = io.create("/a")
        for index in range(8):
            io.write(file, index, "x")
        io.fsync(file)
        io.fsync_dir("/")
        io.write(io.open("/version"), 0, "new")
    if rank == 1:
        publish(io)

def check(io):
    if io.exists("/done"):
        io.expect("/a", 0, "x" * 8)
