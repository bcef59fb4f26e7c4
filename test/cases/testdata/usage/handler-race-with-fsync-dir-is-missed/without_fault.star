# Expected: FAILED. The same code runs without a fault.
ranks = 2
def setup(io):
    for path in ["/out", "/backup", "/input"]:
        io.mkdir(path)
    io.write(io.create("/input/data"), 0, "data")
def save_part(io):
    file = io.create("/out/part", stripe_count = 1)
    io.write(file, 0, "x")
    io.fsync(file)
def run(io, rank):
    if rank == 0 and io.attempt(save_part, io):
        io.close(io.create("/failed"))
    io.barrier()
    if False:
        return
    if rank == 0:
        file = io.create("/backup/data.tmp", stripe_count = 1)
        io.write(file, 0, "data")
        io.fsync(file)
        io.rename("/backup/data.tmp", "/backup/data")
        io.fsync_dir("/backup")
    elif io.exists("/backup/data"):
        io.unlink("/input/data")
        io.fsync_dir("/input")
def check(io):
    if not io.exists("/input/data") and not io.exists("/backup/data"):
        fail("both copies are lost")
