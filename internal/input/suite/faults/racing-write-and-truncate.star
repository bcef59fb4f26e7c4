# A restart must not let a write pass a truncate that has set the size, but not yet trimmed the chunks.
ranks = 2

def setup(io):
    io.write(io.create("/file", stripe_count = 1), 0, io.pattern("old", 300))

def run(io, rank):
    file = io.open("/file")
    if rank == 0:
        io.attempt(io.truncate, file, 100)
    else:
        io.attempt(io.write, file, 200, io.pattern("new", 200))
    io.attempt(io.fsync, file)
