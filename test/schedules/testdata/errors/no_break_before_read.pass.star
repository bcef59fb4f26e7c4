ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/ready")
    is_ready = False
    for _ in range(5):
        if not is_ready:
            is_ready = io.exists("/ready")
    io.exists("/input") or raise_timeout("timeout")
    io.read_file("/input")
