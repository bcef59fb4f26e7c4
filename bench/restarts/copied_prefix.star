# Each rank's restart copies the valid prefix of its log to a new file, and renames that over the log.
ranks = 16
size = 4096
steps = 20
def p(rank, n):
    return "/d/%d/%s" % (rank, n)
def d(rank):
    return "/d/%d" % rank
def setup(io):
    io.mkdir("/d")
    for rank in range(ranks):
        io.mkdir(d(rank))
        prepare(io, rank)
def prepare(io, rank):
    io.create(p(rank, "log"))
def run(io, rank):
    f = io.open(p(rank, "log"))
    for s in range(steps):
        io.write(f, s * size, io.pattern("%d %d" % (rank, s), size))
        io.fsync(f)
        io.mark("m %d %d" % (rank, s))
def repair(io, rank):
    n = 0
    for s in range(steps):
        if n == s and io.holds(p(rank, "log"), s * size, io.pattern("%d %d" % (rank, s), size)):
            n += 1
    f = io.create(p(rank, "new"))
    io.write(f, 0, io.read_file(p(rank, "log"), 0, n * size))
    io.fsync(f)
    io.rename(p(rank, "new"), p(rank, "log"))
def restart(io, rank):
    repair(io, rank)
def verify_rank(io, rank):
    for s in range(steps):
        if io.size(p(rank, "log")) > s * size or io.reached("m %d %d" % (rank, s)):
            io.expect(p(rank, "log"), s * size, io.pattern("%d %d" % (rank, s), size))
def check(io):
    io.for_each(range(ranks), verify_rank)
