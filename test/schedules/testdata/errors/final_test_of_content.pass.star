ranks = 2
def is_ready(io):
    return io.exists("/a") and io.read_file("/a") == b"hello"
def run(io, rank):
    if rank == 0:
        f = io.create("/a")
        io.write(f, 0, "hello")
        return
    for _ in range(3):
        if is_ready(io):
            break
    is_ready(io) or raise_timeout("timeout")
