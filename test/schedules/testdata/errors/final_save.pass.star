ranks = 2
def touch(io, path):
    io.close(io.create(path))
def acquire(io):
    for _ in range(5):
        if io.attempt(io.mkdir, "/lock") == None:
            return True
    return False
def run(io, rank):
    for step in range(2):
        if not acquire(io):
            if step == 1:
                raise_timeout("timeout on final save")
            continue
        touch(io, "/out%d.%d" % (rank, step))
        io.rmdir("/lock")
