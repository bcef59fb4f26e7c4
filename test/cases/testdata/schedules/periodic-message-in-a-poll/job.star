ranks = 8

def run(io, rank):
    if rank == 0:
        file = io.create("/data")
        io.write(file, 0, "x")
        io.fsync(file)
        io.fsync_dir("/")
        io.create("/ready")
        return
    for retry_count in range(600):
        if io.exists("/ready"):
            io.mark("ready %d" % rank)
            return
        if retry_count % 100 == 0:
            print("waiting for /ready")
    fail("timeout")

def check(io):
    if io.reached("ready 1") or io.reached("ready 2"):
        io.expect("/data", 0, "x")
