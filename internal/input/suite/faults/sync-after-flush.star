# The polls let over a second pass, so background work meets the changes before their sync does.
idle_seconds = 1

def setup(io):
    io.write(io.create("/file", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 9000))

def run(io, rank):
    file = io.open("/file")
    io.attempt(io.write, file, 4000, io.pattern("new", 200))
    io.attempt(io.truncate, file, 8500)
    for _ in range(40):
        io.attempt(io.exists, "/absent")
    retry_call(io, io.fsync, file)
