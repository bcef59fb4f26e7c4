# A read races with a rewrite in place, after a number of retries that depends on the schedule.
def write_file(io, path, data):
    file = io.create(path)
    io.write(file, 0, data)
    io.fsync(file)
    io.close(file)

ranks = 3

def setup(io):
    write_file(io, "/step", "1")

def run(io, rank):
    while io.attempt(io.mkdir, "/lock"):
        pass
    write_file(io, "/log", "rank %d" % rank)
    io.rmdir("/lock")
    if rank == 0:
        write_file(io, "/step", "2")
    elif rank == 2:
        int(str(io.read_file("/step")))
