# A resent or completed call must not undo the later calls of another rank.
ranks = 2

def setup(io):
    io.write(io.create("/file", stripe_count = 1), 0, io.pattern("old", 3000))

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.attempt(io.truncate, file, 100)
        io.attempt(io.write, file, 0, io.pattern("first", 1000))
    io.attempt(io.barrier)
    if rank == 1:
        io.attempt(io.write, file, 0, io.pattern("second", 2000))
        retry_call(io, io.fsync, file)
    io.attempt(io.barrier)
    io.attempt(io.fsync, file)
