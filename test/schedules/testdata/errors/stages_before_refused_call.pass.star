ranks = 2
def wait(io, paths):
    left = 3
    while paths:
        if io.exists(paths[0]):
            paths = paths[1:]
        elif left == 1:
            return
        else:
            left -= 1
def run(io, rank):
    if rank == 1:
        return [io.create("/a"), io.create("/b")]
    wait(io, ["/a", "/b"])
    io.exists("/b") or raise_timeout("timeout")
    io.unlink("/b")
