ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        return touch(io, "/ready")
    for count in range(8):
        if io.exists("/ready"):
            return
        print("abc"[(count + 1) % 4])
    fail("timeout")
