ranks = 2
def touch(io, path):
    io.close(io.create(path))
def wait_all(io, paths, left):
    if not paths:
        return
    if io.exists(paths[0]):
        return wait_all(io, paths[1:], left)
    left or raise_timeout("timeout")
    wait_all(io, paths, left - 1)
def run(io, rank):
    if rank == 0:
        touch(io, "/r0")
        return touch(io, "/r1")
    wait_all(io, ["/r0", "/r1"], 3)
