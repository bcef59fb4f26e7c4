ranks = 2
def run(io, rank):
    if rank == 0:
        f = io.create("/a")
        io.write(f, 0, "hello")
        return
    for _ in range(100):
        if io.exists("/a") and io.size("/a") == 5:
            break
    if not io.exists("/a") or io.size("/a") != 5:
        raise_timeout("timeout")
