ranks = 2
def touch(io, path):
    io.close(io.create(path))
def save(io, steps, skipped):
    if not steps:
        return skipped
    if io.attempt(io.mkdir, "/lock"):
        return save(io, steps[1:], skipped + 1)
    touch(io, "/s%d" % steps[0])
    io.rmdir("/lock")
    return save(io, steps[1:], skipped)
def run(io, rank):
    if rank == 0:
        if not io.attempt(io.mkdir, "/lock"):
            io.rmdir("/lock")
        return
    save(io, [1, 2, 3], 0) < 2 or fail("lost two saves")
