# Truncated data must not return, and resent writes must keep their order.
def setup(io):
    io.write(io.create("/file", stripe_count = 2, stripe_size = 4096), 0, io.pattern("old", 9000))

def run(io, rank):
    file = io.open("/file")
    retry_call(io, io.write, file, 50, io.pattern("cut", 5000))
    retry_call(io, io.truncate, file, 100)
    retry_call(io, io.write, file, 4200, io.pattern("middle", 100))
    retry_call(io, io.fsync, file)
    retry_call(io, io.write, file, 8500, io.pattern("end", 100))
    retry_call(io, io.fsync, file)
