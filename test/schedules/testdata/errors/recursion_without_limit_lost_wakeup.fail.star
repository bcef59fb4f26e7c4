ranks = 3
def wait_for(io, path):
    if not io.exists(path):
        wait_for(io, path)
def find_file(io, path):
    return io.exists(path) or find_file(io, path)
def run(io, rank):
    if rank == 0:
        wait_for(io, "/ready")
    elif rank == 1:
        find_file(io, "/ready") == True or fail("no result")
    else:
        io.create("/ready")
        io.create("/other")
        io.unlink("/ready")
