# Expected: PASSED. The control compares the total directly with a bound.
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
    if total > 100000:
        fail("over quota")
