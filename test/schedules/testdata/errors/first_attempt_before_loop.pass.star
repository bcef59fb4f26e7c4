ranks = 2
def run(io, rank):
    if rank == 0:
        is_ready = io.exists("/b")
        for _ in range(5):
            if is_ready:
                break
            is_ready = io.exists("/b")
        is_ready or raise_timeout("timeout")
    else:
        io.create("/a")
        io.create("/b")
