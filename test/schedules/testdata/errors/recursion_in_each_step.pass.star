ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/ready")
    for step in range(2):
        wait(io, [1, 2, 3])
        io.exists("/input") or raise_timeout("timeout")
        io.read_file("/input")
def wait(io, delays):
    return io.exists("/ready") or delays and wait(io, delays[1:])
