ranks = 2
def touch(io, path):
    io.close(io.create(path))
def run(io, rank):
    if rank == 0:
        touch(io, "/input")
        return touch(io, "/ready")
    count = 0
    for item in [1, 2, 3]:
        if io.exists("/ready"):
            count += 1
    io.read_file("/input")
