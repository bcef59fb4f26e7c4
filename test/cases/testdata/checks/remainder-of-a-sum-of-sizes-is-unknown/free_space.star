# Expected: PASSED. The files never use the last 4096 bytes of the quota.
ranks = 12
def setup(io):
    io.mkdir("/out")
def run(io, rank):
    file = io.create("/out/%d" % rank, stripe_count = 1)
    io.write(file, 0, "x" * 8 * (50 + 7 * rank * rank * rank % 401))
    io.fsync(file)
def check(io):
    total = 0
    for name in io.list_dir("/out"):
        total += io.size("/out/" + name)
    if max(0, 100000 - total) < 4096:
        fail("less than 4096 bytes are free")
