ranks = 2
def is_ready(io):
    return io.exists("/a") and io.size("/a") == 5
def run(io, rank):
    if rank == 0:
        f = io.create("/a")
        io.write(f, 0, "hello")
        return
    count = 0
    while not is_ready(io) and count < 100:
        count += 1
    is_ready(io) or raise_timeout("timeout")
