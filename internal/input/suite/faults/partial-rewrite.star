# Rewriting a part of the lost bytes does not restore the others.
def setup(io):
    io.write(io.create("/file", stripe_count = 1), 0, io.pattern("old", 6000))

def run(io, rank):
    file = io.open("/file")
    io.attempt(io.write, file, 1000, io.pattern("outer", 4000))
    io.attempt(io.fsync, file)
    io.attempt(io.write, file, 2000, io.pattern("inner", 1000))
    io.attempt(io.fsync, file)
    io.attempt(io.truncate, file, 2500)
    io.attempt(io.fsync, file)
    io.attempt(io.write, file, 0, io.pattern("all", 2500))
    io.attempt(io.fsync, file)
