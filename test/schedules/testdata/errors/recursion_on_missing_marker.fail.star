ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/ready")
    check_all(io, ["/ready", "/other"], 3)
def check_all(io, paths, left):
    if not paths:
        return
    if io.exists(paths[0]):
        return check_all(io, paths[1:], left)
    left or fail("timeout")
    check_all(io, paths, left - 1)
